//! Just enough of HPACK (RFC 7541) to find the values of `:authority` in a block of headers, without decoding any.

/// The place of `:authority` in the static table, where it has an empty value.
const AUTHORITY: usize = 1;
const FIRST_DYNAMIC: usize = 62;
const NAME: &[u8] = b":authority";
const HUFFMAN_CODED_NAME: &[u8] = b"\xb8\x3b\x53\x39\xec\x32\x7d\x7f";
/// A length, and a valid host name.
const REPLACEMENT: &[u8] = b"\x01x";

#[derive(Debug, PartialEq, Eq)]
pub struct Malformed;

/// One bit for each entry of a connection's dynamic table, the newest lowest, which is set if the entry is an authority.
/// The table has 4,096 bytes, and an entry takes at least 32.
#[derive(Default)]
pub struct Authorities(u128);

impl Authorities {
    /// Must see every block of the connection, in order. Gives nothing if the block can stay as it is.
    pub fn replace_in(&mut self, block: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        let (mut mended, mut copied, mut rest) = (Vec::new(), 0, block);
        let mut replace = |from: &[u8], to: &[u8], name: &[u8]| {
            mended.extend([&block[copied..block.len() - from.len()], name, REPLACEMENT].concat());
            copied = block.len() - to.len();
        };
        while let field @ [first, ..] = rest {
            match first {
                0x80.. => {
                    if take_integer(&mut rest, 7)? == AUTHORITY {
                        replace(field, rest, &[AUTHORITY as u8]);
                    }
                }
                // The table's size changes.
                0x20..0x40 => _ = take_integer(&mut rest, 5)?,
                _ => {
                    let enters_table = first & 0x40 != 0;
                    let is_authority = self.take_name(&mut rest, if enters_table { 6 } else { 4 })?;
                    let value = rest;
                    take_string(&mut rest)?;
                    if is_authority {
                        replace(value, rest, &[]);
                    }
                    if enters_table {
                        self.0 = self.0 << 1 | u128::from(is_authority);
                    }
                }
            }
        }
        Ok((copied > 0).then(|| [&mended, &block[copied..]].concat()))
    }

    /// Whether the name is `:authority`.
    fn take_name(&self, rest: &mut &[u8], bits: u8) -> Result<bool, Malformed> {
        Ok(match take_integer(rest, bits)? {
            0 => matches!(take_string(rest)?, (false, NAME) | (true, HUFFMAN_CODED_NAME)),
            index @ ..FIRST_DYNAMIC => index == AUTHORITY,
            index => self.0.unbounded_shr((index - FIRST_DYNAMIC) as u32) & 1 == 1,
        })
    }
}

/// It begins in the lowest `bits` of the first byte.
fn take_integer(rest: &mut &[u8], bits: u8) -> Result<usize, Malformed> {
    let mut take_byte = || rest.split_off_first().map(|&byte| usize::from(byte)).ok_or(Malformed);
    let all_ones = (1 << bits) - 1;
    let mut integer = take_byte()? & all_ones;
    if integer < all_ones {
        return Ok(integer);
    }
    for shift in [0, 7, 14, 21] {
        let byte = take_byte()?;
        integer += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(integer);
        }
    }
    Err(Malformed)
}

/// Whether it is in Huffman code, and its bytes.
fn take_string<'a>(rest: &mut &'a [u8]) -> Result<(bool, &'a [u8]), Malformed> {
    let is_coded = rest.first().is_some_and(|first| first & 0x80 != 0);
    let length = take_integer(rest, 7)?;
    Ok((is_coded, rest.split_off(..length).ok_or(Malformed)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_authority_is_found_however_it_is_named() {
        let mut table = Authorities::default();
        let coded = [b"\x00\x88", HUFFMAN_CODED_NAME].concat();
        // The last two name it by an entry of the dynamic table.
        for name in [b"\x41", b"\x01", b"\x11", &coded[..], b"\x40\x0a:authority", b"\x7e", b"\x0f\x30"] {
            let block = |value: &[u8]| [b"\x3f\xe1\x1f\x83", name, value, b"\x86"].concat();
            let long = [&b"\xff\x01"[..], &[0x41; 128]].concat();
            assert_eq!(table.replace_in(&block(&long)), Ok(Some(block(REPLACEMENT))), "{name:x?}");
        }
        assert_eq!(table.replace_in(b"\x83\x81"), Ok(Some(b"\x83\x01\x01x".to_vec())));
        assert_eq!(table.replace_in(b"\x40\x02te\x03\x41\x01y\x7e\x02ab\xc0"), Ok(None));
    }
}
