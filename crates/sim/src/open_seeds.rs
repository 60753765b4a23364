//! The seeds that are expected to fail, as their bugs are open. See journal/bugs/open-seeds.md.

use anyhow::{Error, Result, bail};

/// Each seed, and a part of its message.
const OPEN_SEEDS: &[(u64, &str)] = &[(1434, "the sync timed out")];

/// A part of the message with which this seed must fail under the default mix of faults.
pub fn expected_failure(seed: u64) -> Option<&'static str> {
    OPEN_SEEDS.iter().find(|&&(open, _)| open == seed).map(|&(_, words)| words)
}

/// Fails unless the verdict is the expected one. Returns the error of an expected failure.
pub fn judge(verdict: Result<()>, expected: Option<&str>) -> Result<Option<Error>> {
    match (verdict, expected) {
        (verdict, None) => verdict.map(|()| None),
        (Err(error), Some(words)) if format!("{error:#}").contains(words) => Ok(Some(error)),
        (Err(error), Some(words)) => bail!("it should fail with {words:?}, not with: {error:#}"),
        (Ok(()), Some(words)) => bail!("it passed, but open_seeds.rs expects {words:?}"),
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::judge;

    #[test]
    fn only_an_open_seed_may_fail_and_it_must_fail_in_its_own_way() {
        let failure = || Err(anyhow!("a record is lost").context("a search"));
        assert!(judge(Ok(()), None).unwrap().is_none());
        assert!(judge(failure(), Some("is lost")).unwrap().is_some());
        assert!(judge(failure(), None).is_err());
        assert!(judge(failure(), Some("twice")).is_err());
        assert!(judge(Ok(()), Some("is lost")).is_err());
    }
}
