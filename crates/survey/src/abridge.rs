//! Keys of up to 4 KiB, made to fit a line. The JSON has them in full.

use torc_protocol::keys::KeyRange;

/// The head says what kind of key it is, and the tail tells it from its neighbours.
const HEAD_BYTES: usize = 12;
const TAIL_BYTES: usize = 32;

pub fn key(key: &[u8]) -> String {
    if key.len() <= HEAD_BYTES + TAIL_BYTES + 1 {
        return key.escape_ascii().to_string();
    }
    format!("{}…{}", key[..HEAD_BYTES].escape_ascii(), key[key.len() - TAIL_BYTES..].escape_ascii())
}

pub fn start(range: &KeyRange) -> String {
    if range.start.is_empty() { "(the first key)".to_owned() } else { key(&range.start) }
}

pub fn range(range: &KeyRange) -> String {
    format!("[{}..{})", key(&range.start), range.end.key().map(|end| key(end)).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_keys_lose_their_middle() {
        assert_eq!(key(b"grass/\xff\n"), r"grass/\xff\n");
        let long = key(format!("article/{}/7", "x".repeat(4000)).as_bytes());
        assert!(long.starts_with("article/") && long.ends_with("/7") && long.len() < 50, "{long}");
    }
}
