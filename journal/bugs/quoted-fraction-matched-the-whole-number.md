# A fraction in quotes matched the whole number

**Found by** an independent test of [the fix for an abbreviation's stop](abbreviations-stop-passed-for-a-decimal-point.md), which caused it. No release has it.

**How it showed.** `match` for `".25 mm"` with its quotes, or for `≈.25 mm`, missed `gap .25 mm` and passed `gap 25 mm`.

**Cause.** A query's point was a stop unless a space or one of a few signs came just before it.

**Fix.** Quotes before the point are passed over, and the signs include `≈` and `⌀`. A payload still has both readings after a quote.

**Test.** `a_fraction_after_an_opening_quote_or_a_sign_is_no_whole_number`, and `tests/faults/queries/quoted_fraction_matches_the_whole_number.py`.

**Cost.** The signs are still a list. After any other, a query needs the zero.
