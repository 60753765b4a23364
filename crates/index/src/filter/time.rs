//! UTC times in RFC 3339, whose text is out of order within a second if their decimals differ.

/// Each 0 stands for a digit.
const SECOND: &[u8] = b"0000-00-00T00:00:00";
const MAX_DECIMALS: usize = 9;

/// Such as `2025-03-15T08:00:00.250Z`.
pub(super) struct Time<'a> {
    second: &'a [u8],
    /// With no zero at the end.
    decimals: &'a [u8],
}

impl<'a> Time<'a> {
    pub fn parse(text: &'a [u8]) -> Option<Time<'a>> {
        let (second, fraction) = text.strip_suffix(b"Z")?.split_at_checked(SECOND.len())?;
        let fits =
            |(byte, form): (&u8, &u8)| byte == form || *form == b'0' && byte.is_ascii_digit();
        let digits = match fraction {
            [] => fraction,
            [b'.', digits @ ..] if (1..=MAX_DECIMALS).contains(&digits.len()) => digits,
            _ => return None,
        };
        let len = digits.iter().rposition(|&digit| digit != b'0').map_or(0, |last| last + 1);
        let is_time = second.iter().zip(SECOND).all(fits) && digits.iter().all(u8::is_ascii_digit);
        is_time.then_some(Time { second, decimals: &digits[..len] })
    }

    /// Text that sorts before this time and all later ones, however they are written.
    pub fn floor(&self) -> Vec<u8> {
        [self.second, b".", self.decimals].concat()
    }

    /// Each way to write it.
    pub fn spellings(&self) -> impl Iterator<Item = Vec<u8>> {
        (self.decimals.len()..=MAX_DECIMALS).map(|count| self.with_decimals(count))
    }

    /// The only earlier times that sort after [`Time::floor`], as `Z` follows every digit.
    pub fn truncations(&self) -> impl Iterator<Item = Vec<u8>> {
        (0..self.decimals.len()).map(|count| self.with_decimals(count))
    }

    fn with_decimals(&self, count: usize) -> Vec<u8> {
        let mut text = self.floor();
        text.resize(SECOND.len() + if count == 0 { 0 } else { 1 + count }, b'0');
        text.push(b'Z');
        text
    }
}
