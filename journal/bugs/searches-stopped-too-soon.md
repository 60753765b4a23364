# Searches of mixed data stopped too soon

## How it showed

An independent test of recall found three sets on which release 0.3.0 broke the promise of 0.95, with no fault. A fourth was a [known issue](weak-traits.md).

| Queries | Recall |
| --- | ---: |
| Rare faults among 51,700 records, of which 500 are unrelated | about 0.7 |
| One thing under many subjects, among 100,000 | 0.84 |
| Typed notes, on a full tablet of text beside wide clusters | 0.916 |
| A weak trait among over 600,000 | 0.74 |

## Cause

In each, the nearest leaves gave ten fair hits at once, and the true ones lay in leaves about other things. The search stopped unless it saw one of its signs of doubt, and these queries showed none.

## Fix

A search [goes on until every leaf is scanned or proved to hold no hit](../stopping-by-proof.md). The stop rule's format is 5, so each index calibrates once more, with no download.

## Tests

`rare_faults_are_found_under_every_asset_beside_unrelated_rows`, `a_thing_that_recurs_is_found_under_every_subject`, `a_rare_weak_trait_is_found_among_many_rows_of_small_wide_subjects`
and `every_kind_of_query_keeps_recall_in_small_mixtures`.

## Cost

Most searches of text now take one pass over the one-bit codes. [The decision](../stopping-by-proof.md) has the figures.
