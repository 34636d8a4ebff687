//! Numbers in hexadecimal, at a fixed width. Digits beyond the width are dropped.

pub fn write_hex(digits: &mut [u8], mut number: u64) {
    for digit in digits.iter_mut().rev() {
        *digit = b"0123456789abcdef"[number as usize % 16];
        number /= 16;
    }
}

pub fn push_hex(key: &mut Vec<u8>, number: u64, digits: usize) {
    let start = key.len();
    key.resize(start + digits, 0);
    write_hex(&mut key[start..], number);
}

pub fn read_hex(digits: &[u8]) -> Option<u64> {
    digits.iter().try_fold(0, |number, &digit| {
        let digit = match digit {
            b'0'..=b'9' => digit - b'0',
            b'a'..=b'f' => digit - b'a' + 10,
            _ => return None,
        };
        Some(number * 16 + u64::from(digit))
    })
}
