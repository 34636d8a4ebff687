//! Keys of up to 4 KiB and their ranges, in words that fit a line. The JSON has them in full.

use std::fmt::Write;

use torc_protocol::keys::KeyRange;

/// The head says what kind of key it is, and the tail tells it from its neighbours.
const HEAD_CHARACTERS: usize = 12;
const TAIL_CHARACTERS: usize = 32;

/// Text stays as it is, in any script. Other bytes are escaped.
pub fn key(key: &[u8]) -> String {
    let mut characters = Vec::new();
    for chunk in key.utf8_chunks() {
        characters.extend(chunk.valid().chars().map(character));
        characters.extend(chunk.invalid().iter().map(|byte| byte.escape_ascii().to_string()));
    }
    if characters.len() > HEAD_CHARACTERS + TAIL_CHARACTERS + 1 {
        characters.splice(HEAD_CHARACTERS..characters.len() - TAIL_CHARACTERS, ["…".to_owned()]);
    }
    characters.concat()
}

fn character(character: char) -> String {
    match u8::try_from(character) {
        Ok(b'\'') => character.to_string(),
        Ok(byte) if byte.is_ascii() => byte.escape_ascii().to_string(),
        _ => character.escape_debug().to_string(),
    }
}

pub fn start(range: &KeyRange) -> String {
    if range.start.is_empty() { "(the first key)".to_owned() } else { key(&range.start) }
}

/// A phrase such as `the keys from "a" up to "m"`, which leaves out `m` itself.
pub fn range(range: &KeyRange) -> String {
    let start = key(&range.start);
    match range.end.key().map(|end| key(end)) {
        None if start.is_empty() => "all keys".to_owned(),
        None => format!("the keys from \"{start}\" on"),
        Some(end) if start.is_empty() => format!("the keys before \"{end}\""),
        Some(end) => format!("the keys from \"{start}\" up to \"{end}\""),
    }
}

/// Combines each range with the next where they touch. They must be in key order.
pub fn combine_neighbours<'a>(ranges: impl IntoIterator<Item = &'a KeyRange>) -> Vec<KeyRange> {
    let mut combined: Vec<KeyRange> = Vec::new();
    for range in ranges {
        match combined.last_mut() {
            Some(last) if last.end.key() == Some(&range.start) => last.end = range.end.clone(),
            _ => combined.push(range.clone()),
        }
    }
    combined
}

/// Names the first of some ranges, and counts the others. They must be in key order.
pub fn ranges(ranges: &[KeyRange]) -> String {
    let combined = combine_neighbours(ranges);
    let mut text = combined.first().map_or("no keys".to_owned(), range);
    match combined.len() {
        0 | 1 => {}
        2 => text.push_str(" and 1 more range"),
        count => _ = write!(text, " and {} more ranges", count - 1),
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_keys_lose_their_middle() {
        assert_eq!(key(b"grass/\xff\n\0"), r"grass/\xff\n\x00");
        assert_eq!(key("трава/l'été".as_bytes()), "трава/l'été");
        assert_eq!(key("a\u{202e}\"b".as_bytes()), r#"a\u{202e}\"b"#);
        let long = key(format!("article/{}/7", "x".repeat(4000)).as_bytes());
        assert!(long.starts_with("article/") && long.ends_with("/7") && long.len() < 50, "{long}");
    }

    #[test]
    fn ranges_are_phrases_and_neighbours_count_as_one() {
        let tail = KeyRange { start: "t".into(), ..KeyRange::ALL };
        assert_eq!(range(&KeyRange::ALL), "all keys");
        assert_eq!(range(&KeyRange::new("", "m")), r#"the keys before "m""#);
        assert_eq!(range(&tail), r#"the keys from "t" on"#);
        let some = [KeyRange::new("a", "c"), KeyRange::new("c", "m"), tail];
        assert_eq!(ranges(&some), r#"the keys from "a" up to "m" and 1 more range"#);
    }
}
