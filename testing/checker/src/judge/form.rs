//! Checks what each response must satisfy by itself, so that later stages can rely on it.

use super::{Verdict, found};
use crate::history::{Answer, Entry, Operation, Page, Read, Span, Step};
use crate::violation::Anomaly;

pub fn check(history: &[Operation]) -> Verdict {
    for (op, operation) in history.iter().enumerate() {
        let Some(response) = operation.response() else { continue };
        let malformed =
            |flaw| found(Anomaly::MalformedResponse, [op], format!("the response to #{op} {flaw}"));
        let steps = operation.request.branch(response.succeeded);
        if response.revision <= 0 {
            return malformed("has no positive revision");
        }
        if steps.len() != response.answers.len() {
            return malformed("has not one answer for each step");
        }
        for (step, answer) in steps.iter().zip(&response.answers) {
            let flaw = match (step, answer) {
                (Step::Read(read), Answer::Read(page)) => flaw_of_page(read, page),
                (Step::Drop { .. }, Answer::Drop) => None,
                (Step::Delete(span), Answer::Delete { count, previous }) => {
                    flaw_of_entries(previous, span, false)
                        .or((*count != previous.len()).then_some("counts other keys than it lists"))
                }
                (Step::Put { key, previous: asked, .. }, Answer::Put { previous })
                    if previous.as_ref().is_none_or(|entry| *asked && entry.key == *key) =>
                {
                    None
                }
                _ => return malformed("answers something that was not asked"),
            };
            if let Some(flaw) = flaw {
                return found(Anomaly::WrongPage, [op], format!("the answer to `{step}` in #{op} {flaw}"));
            }
        }
    }
    Ok(())
}

fn flaw_of_page(read: &Read, page: &Page) -> Option<&'static str> {
    let length = page.entries.len();
    if read.count_only {
        (length > 0 || (page.more && read.limit.is_none())).then_some("is more than a count")
    } else if read.limit.is_some_and(|limit| length > limit) {
        Some("exceeds its limit")
    } else if page.more && (read.limit != Some(length) || length == 0) {
        Some("is cut short")
    } else if page.count < length || (page.count > length && !page.more) {
        Some("counts other keys than it lists")
    } else {
        flaw_of_entries(&page.entries, &read.span, read.descending)
    }
}

fn flaw_of_entries(entries: &[Entry], span: &Span, descending: bool) -> Option<&'static str> {
    if !entries.iter().all(|entry| span.contains(&entry.key)) {
        Some("has a key outside its span")
    } else if !entries.is_sorted_by(|a, b| if descending { a.key > b.key } else { a.key < b.key }) {
        Some("has keys out of order, or twice")
    } else {
        None
    }
}
