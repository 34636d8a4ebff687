//! `--config FILE` of `torc found`, `torc node` and `torc gateway`: a TOML file whose settings are the command's flags, without the dashes.
//!
//! They join the command line before it is parsed, so that every flag is a setting, checked the same way.

use std::error::Error;
use std::ffi::OsString;
use std::num::ParseIntError;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use toml::{Table, Value};

/// The command line, with the file's settings for those flags that it does not have.
pub fn complete(torc: Command, mut line: Vec<OsString>) -> Result<Vec<OsString>> {
    let Ok(matches) = torc.clone().ignore_errors(true).try_get_matches_from(&line) else { return Ok(line) };
    if let Some((name @ ("found" | "node" | "gateway"), given)) = matches.subcommand()
        && let Some(node) = torc.find_subcommand(name)
        && let Some(file) = given.get_one::<PathBuf>("config")
    {
        let parse = |text: &str| flags(text, node, given).inspect(|_| torc_node::keep_settings(text));
        line.extend(match torc_node::kept_settings() {
            Some(text) => parse(&text)?,
            None => torc_tls::files::read(file, parse)?,
        });
    }
    Ok(line)
}

fn flags(text: &str, node: &Command, given: &ArgMatches) -> Result<Vec<OsString>> {
    let mut flags = Vec::new();
    for (name, setting) in text.parse::<Table>()? {
        let flag = node.get_arguments().find(|flag| flag.get_long() == Some(&name) && name != "config");
        let flag = flag.with_context(|| {
            format!("`{name}` is no setting; `torc {} --help` lists them", node.get_name())
        })?;
        if given.value_source(flag.get_id().as_str()) == Some(ValueSource::CommandLine) {
            continue;
        }
        let is_switch = !flag.get_action().takes_values();
        for value in setting.as_array().map_or(std::slice::from_ref(&setting), Vec::as_slice) {
            flags.extend(match (value, is_switch) {
                (Value::Boolean(is_on), true) => is_on.then(|| format!("--{name}")),
                (_, true) => bail!("`{name}` must be true or false"),
                (Value::String(text), false) => Some(with_value(flag, &name, text)?),
                (Value::Integer(number), false) => Some(with_value(flag, &name, &number.to_string())?),
                (Value::Float(number), false) => Some(with_value(flag, &name, &number.to_string())?),
                (_, false) => bail!("`{name}` must be a string or a number"),
            });
        }
    }
    Ok(flags.into_iter().map(Into::into).collect())
}

/// The value is checked here, so that a mistake is reported as one of the file and not of a flag that nobody typed.
fn with_value(flag: &Arg, name: &str, value: &str) -> Result<String> {
    ensure!(!value.contains(char::REPLACEMENT_CHARACTER), "`{name}` is not in UTF-8");
    let word = format!("--{name}={value}");
    let alone = Arg::new("setting").long(name.to_owned()).value_delimiter(flag.get_value_delimiter());
    let parser = Command::new("torc").arg(alone.value_parser(flag.get_value_parser().clone()));
    let Err(error) = parser.try_get_matches_from(["torc", &word]) else { return Ok(word) };
    let why = match error.source() {
        Some(cause) if cause.is::<ParseIntError>() => "it must be a whole number".to_owned(),
        Some(cause) => cause.to_string(),
        None => format!("`torc node --help` says what --{name} takes"),
    };
    bail!("`{name}` cannot be {value:?}: {why}")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use clap::{CommandFactory, Parser};

    use super::*;

    /// What a file adds to `torc node` with these flags.
    fn added(settings: &str, flags: &str) -> Result<String> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, settings)?;
        let line = format!("torc node --config {} {flags}", file.path().display());
        let line = Vec::from_iter(line.split_whitespace().map(OsString::from));
        let whole = complete(crate::Command::command(), line.clone())?;
        Ok(whole[line.len()..].join(" ".as_ref()).into_string().unwrap())
    }

    #[test]
    fn the_command_line_wins() {
        let settings = "join = ['a:1', 'b:1']\nsite = 'north'\nreplicas = 7\ninsecure = true\nfound = false";
        assert_eq!(
            added(settings, "").unwrap(),
            "--insecure --join=a:1 --join=b:1 --replicas=7 --site=north"
        );
        assert_eq!(added(settings, "--join 127.0.0.1:1 --site east").unwrap(), "--insecure --replicas=7");
    }

    #[test]
    fn mistakes_are_named() {
        for (settings, complaint) in [
            ("sight = 'north'", "`sight` is no setting"),
            ("config = 'other'", "`config` is no setting"),
            ("found = 'yes'", "true or false"),
            ("site = true", "a string or a number"),
            ("site = north", "line 1"),
            (
                "copy-mib-per-second = 0.5",
                "`copy-mib-per-second` cannot be \"0.5\": it must be a whole number",
            ),
            ("replicas = 4", "3, 5 or 7"),
            ("log-format = 'xml'", "`log-format` cannot be"),
        ] {
            let error = format!("{:#}", added(settings, "").unwrap_err());
            assert!(error.starts_with("cannot use /") && error.contains(complaint), "{error}");
        }
    }

    #[test]
    fn the_example_is_valid_even_with_every_setting_switched_on() {
        let example =
            include_str!("../../../deploy/torc.toml").lines().filter(|line| !line.starts_with("# "));
        let settings = Vec::from_iter(example.map(|line| line.trim_start_matches('#'))).join("\n");
        let flags = added(&settings, "").unwrap();
        crate::Command::try_parse_from(["torc", "node"].into_iter().chain(flags.split(' '))).unwrap();
    }
}
