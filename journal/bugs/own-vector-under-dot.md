# Under dot, a stored vector didn't find its own record

## How it showed

An independent test of recall stored 3,000 noisy unit vectors among 70,000 in tight clusters. About 400 weren't among the ten hits for their own vectors. A tablet's own captures were missed too.

## Cause

A row goes to the leaf that is nearest by l2, which for a noisy one is wide and has a short centroid. A search looked for the query's own leaves among the 96 with the highest products, and tight leaves took all those places.

## Fix

A search no longer guesses where a row was placed. A query that lies on a row is within the radius of that row's leaf, which [can then be ruled out](../stopping-by-proof.md) only by ten better hits.

## Tests

`a_noisy_row_is_found_by_its_own_vector_under_dot`, and `no_member_of_a_leaf_is_nearer_than_its_least_distance` for the bound. The mixtures also seek rows of each kind by their own vectors.

## Cost

That of the new stop rule.
