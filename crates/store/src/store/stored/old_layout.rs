//! Reading the postcard values of formats 1 to 3.
//!
//! Up to 0.2.0, releases added fields at the end of a value, and each such field's default is all
//! zeros in postcard. So zeros stand for whatever an earlier release didn't write.

use postcard::de_flavors::Flavor;
use postcard::{Deserializer, Error, Result};
use serde::Deserialize;

/// More than the added fields of any value take.
const ZEROS: [u8; 32] = [0; 32];

/// Decodes a value that may lack its last fields.
pub fn from_postcard<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    T::deserialize(&mut Deserializer::from_flavor(ZeroPadded { body, zeros: &ZEROS }))
}

struct ZeroPadded<'a> {
    body: &'a [u8],
    zeros: &'a [u8],
}

impl<'a> Flavor<'a> for ZeroPadded<'a> {
    type Remainder = ();
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> Result<u8> {
        self.try_take_n(1).map(|bytes| bytes[0])
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> Result<&'a [u8]> {
        let source = if self.body.is_empty() { &mut self.zeros } else { &mut self.body };
        source.split_off(..count).ok_or(Error::DeserializeUnexpectedEnd)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.body.len())
    }

    fn finalize(self) -> Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_that_were_not_written_have_their_defaults_and_a_wrong_one_is_an_error() {
        type Value = (u8, Option<u64>, Vec<String>, bool);
        assert_eq!(from_postcard::<Value>(&[7]), Ok((7, None, Vec::new(), false)));
        assert_eq!(from_postcard::<Value>(&[7, 1, 9]), Ok((7, Some(9), Vec::new(), false)));
        assert_eq!(from_postcard::<Value>(&[7, 2]), Err(Error::DeserializeBadOption));
        let cut_text = from_postcard::<Value>(&[7, 0, 1, 3, b'a']);
        assert_eq!(cut_text, Err(Error::DeserializeUnexpectedEnd));
    }
}
