//! The body of a search of several regions.

use std::borrow::Cow;
use std::collections::BTreeSet;

use cellsync_index::{Filter, Like, SearchRequest};
use cellsync_protocol::check_name;
use cellsync_server::{ApiError, Counted, Vector, parse};
use serde::Deserialize;

use crate::http::Answer;

/// The fields of a [`SearchRequest`], and `regions`. Flattening would round a filter's long numbers.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Fields {
    vector: Option<Vector>,
    like: Option<Like<'static>>,
    k: Option<usize>,
    filter: Option<Cow<'static, Filter>>,
    group_by: Option<Cow<'static, str>>,
    after: Option<Cow<'static, str>>,
    regions: Option<Counted<String>>,
    text: Option<String>,
    region: Option<String>,
    own_captures: bool,
}

/// A checked request, and the regions that it names, unless it asks for all.
pub(super) fn parse_request(
    body: &[u8],
) -> Answer<(SearchRequest<'static>, Option<BTreeSet<String>>)> {
    let Fields { vector, like, k, filter, group_by, after, regions, text, region, own_captures } =
        parse(body)?;
    let regions = regions.map(|Counted(names)| BTreeSet::from_iter(names));
    let refusals = [
        (
            text.is_some(),
            "text ranks within one region: name one (--region, or /v1/regions/REGION/search), or \
             filter with match",
        ),
        (region.is_some(), "region is for a device: give the cloud regions, a list of names"),
        (own_captures, "own_captures is for a device: the cloud has no captures of its own"),
        (
            regions.as_ref().is_some_and(BTreeSet::is_empty),
            "regions is empty: name some, or leave it out to search all",
        ),
    ];
    if let Some((_, cause)) = refusals.into_iter().find(|&(applies, _)| applies) {
        return Err(ApiError::invalid(cause));
    }
    for name in regions.iter().flatten() {
        check_name(name).map_err(|cause| ApiError::invalid(format!("regions: {cause}")))?;
    }
    let request = SearchRequest {
        vector: vector.map(|vector| vector.0.into()),
        // This ties a cursor to the regions that its search named.
        region: regions.as_ref().map(|names| Vec::from_iter(names.clone()).join("/").into()),
        like,
        k,
        filter,
        group_by,
        after,
        ..SearchRequest::default()
    };
    request.check().map_err(ApiError::invalid)?;
    Ok((request, regions))
}
