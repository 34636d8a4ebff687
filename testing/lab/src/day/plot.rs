//! Draws a day over time.

use std::path::Path;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::meter::MEASURES;
use super::row::{Row, percent};

const DRAWN: [&str; 10] = [
    "cpu_percent",
    "memory_mb",
    "sent_mbit",
    "received_mbit",
    "packets",
    "copied_mbit",
    "syncs",
    "disk_writes",
    "disk_reads",
    "data_mb",
];
const PANEL: (u32, u32) = (700, 220);
const COLOURS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
    BLACK,
];

type Line = (String, Vec<(f64, f64)>);

pub fn draw(row: &Row, file: &Path) -> Result<()> {
    let answers = &row.answers;
    let on_time = |site, kind| {
        let seconds = (0..).zip(answers.by_second(site, kind));
        seconds.filter_map(|(second, counts)| Some((f64::from(second) + 0.5, percent(counts)?))).collect()
    };
    let mut panels: Vec<(&str, Vec<Line>)> = vec![
        (
            "% on time, by site",
            answers.timeline.keys().map(|site| (site.to_string(), on_time(Some(*site), None))).collect(),
        ),
        (
            "% on time, by operation",
            answers.operations.keys().map(|kind| (kind.to_string(), on_time(None, Some(*kind)))).collect(),
        ),
    ];
    for measure in DRAWN.iter().filter_map(|name| MEASURES.iter().find(|measure| measure.name == *name)) {
        let samples = row
            .nodes_timeline
            .iter()
            .filter_map(|sample| Some((sample.second, sample.measures.get(measure.name)?)));
        let (mean, busiest) = samples.map(|(second, it)| ((second, it.mean), (second, it.busiest))).unzip();
        panels.push((measure.label, vec![("mean node".into(), mean), ("busiest".into(), busiest)]));
    }

    let rows = panels.len().div_ceil(2);
    let page = SVGBackend::new(file, (2 * PANEL.0, rows as u32 * PANEL.1 + 40)).into_drawing_area();
    page.fill(&WHITE)?;
    let areas = page.titled(&row.headline(), ("sans-serif", 22))?.split_evenly((rows, 2));
    for (index, (area, (title, lines))) in areas.iter().zip(panels).enumerate() {
        draw_panel(area, title, lines, row, index < 2)?;
    }
    Ok(page.present()?)
}

fn draw_panel(
    area: &DrawingArea<SVGBackend, Shift>,
    title: &str,
    lines: Vec<Line>,
    row: &Row,
    is_share: bool,
) -> Result<()> {
    let values = lines.iter().flat_map(|(_, points)| points).map(|(_, value)| *value);
    let (low, high) =
        if is_share { (values.fold(99.0, f64::min), 100.0) } else { (0.0, values.fold(1.0, f64::max)) };
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 17))
        .margin(8)
        .margin_right(20)
        .x_label_area_size(20)
        .y_label_area_size(55)
        .build_cartesian_2d(0.0..row.seconds as f64, low..high + (high - low) / 20.0)?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0)
        .bold_line_style(BLACK.mix(0.08))
        .y_labels(6)
        .x_label_formatter(&|second| format!("{second} s"))
        .draw()?;
    for (incident, step) in row.incidents.iter().zip((1..6).cycle()) {
        chart.draw_series(LineSeries::new(
            [(incident.second, low), (incident.second, high)],
            BLACK.mix(0.4),
        ))?;
        if is_share {
            let place = (incident.second, low + (high - low) * f64::from(step) / 10.0);
            chart.draw_series([Text::new(format!("\u{a0}{}", incident.what), place, ("sans-serif", 13))])?;
        }
    }
    for ((name, points), colour) in lines.into_iter().zip(COLOURS.into_iter().cycle()) {
        let legend = move |(x, y)| PathElement::new([(x, y), (x + 16, y)], colour.stroke_width(2));
        chart.draw_series(LineSeries::new(points, colour))?.label(name).legend(legend);
    }
    Ok(chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .background_style(WHITE.mix(0.7))
        .draw()?)
}
