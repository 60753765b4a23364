//! JSON in and out, with errors that name the record and the cause.

use axum::extract::{FromRequest, Request};
use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use cellsync_index::RawJson;
use cellsync_protocol::json_text::{outside_strings, split_at_string};
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_path_to_error::{Path, Segment};

use crate::lists::{Counted, TOO_MANY};
use crate::{ApiError, MAX_BODY_BYTES, read_body};

/// What Python and JavaScript write for numbers that JSON doesn't have.
const NON_FINITE: [&str; 2] = ["NaN", "Infinity"];
/// A message quotes the request, so it needs a bound of its own.
const MAX_MESSAGE_CHARS: usize = 600;
/// Far more than any field of a request takes. A parser's error quotes a string whole, at up to six
/// bytes for each of its own, and is copied several times.
const MAX_STRING_BYTES: usize = 1 << 20;

/// A JSON body of at most [`MAX_BODY_BYTES`], whatever its `Content-Type`; or a JSON answer.
#[derive(Clone, Debug)]
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        parse(&read_body(request.into_body(), MAX_BODY_BYTES).await?).map(Json)
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        match serde_json::to_vec(&self.0) {
            Ok(body) => json_response(body),
            Err(error) => ApiError::internal(error).into_response(),
        }
    }
}

pub(crate) fn json_response(body: Vec<u8>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// Reads the body of a call that takes none, and refuses any field, which would be ignored otherwise.
pub async fn check_no_fields(body: axum::body::Body) -> Result<axum::body::Bytes, ApiError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields, expecting = "no body")]
    struct NoFields {}
    let body = crate::read_body(body, crate::MAX_SEARCH_BYTES).await?;
    match parse_optional::<NoFields>(&body) {
        // Some clients write an absent body as `null`.
        Err(error) if body.trim_ascii() != b"null" => {
            Err(ApiError::invalid(format!("this call takes no body: {}", error.message)))
        }
        _ => Ok(body),
    }
}

/// Like [`parse`], but an empty body counts as `{}`. It suits a call that is harmless with no fields.
pub fn parse_optional<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    parse(if body.trim_ascii().is_empty() { b"{}" } else { body })
}

/// Parses a body, which must be a JSON object.
pub fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    let mut rest =
        if body.len() > MAX_STRING_BYTES { str::from_utf8(body).unwrap_or("") } else { "" };
    while let Some((_, literal, after)) = split_at_string(rest) {
        if literal.len() > MAX_STRING_BYTES {
            let (bytes, at) = (literal.len(), body.len() - after.len() - literal.len());
            return Err(ApiError::invalid(format!(
                "the string at byte {at} has {bytes} bytes, which is too long for any id, name or payload"
            )));
        }
        rest = after;
    }
    parse_row(body)
}

/// The same for a row of the user's own file, whose fields may have any length.
pub fn parse_row<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    let text = str::from_utf8(body)
        .map_err(|error| ApiError::invalid(format!("the body is not UTF-8: {error}")))?;
    let text = match text.trim_start_matches('\u{feff}').trim_ascii() {
        "" => return Err(ApiError::invalid("the body is empty, but must be a JSON object")),
        text if text.starts_with('{') => text,
        _ => return Err(ApiError::invalid("the body must be a JSON object")),
    };
    serde_json::from_str(text).map_err(|error| {
        if error.to_string().starts_with(TOO_MANY) {
            return ApiError::too_large(error);
        }
        let message = explain::<T>(text, &error);
        ApiError::invalid(message.chars().take(MAX_MESSAGE_CHARS).collect::<String>())
    })
}

/// Parses again, this time tracking the path, so that good requests don't pay for it.
fn explain<'a, T: Deserialize<'a>>(text: &'a str, error: &serde_json::Error) -> String {
    let line = text.split('\n').nth(error.line().saturating_sub(1)).unwrap_or_default();
    let rest = line.get(error.column().saturating_sub(1)..).unwrap_or_default();
    let cause = match NON_FINITE.iter().find(|token| rest.starts_with(**token)) {
        Some(token) if error.is_syntax() => format!("{token} is not a finite number"),
        _ if error.is_data() => error.to_string(),
        _ => format!("bad JSON: {error}"),
    };
    let mut reader = serde_json::Deserializer::from_str(text);
    match serde_path_to_error::deserialize::<_, T>(&mut reader) {
        Err(tracked) if tracked.path().iter().any(|step| !matches!(step, Segment::Unknown)) => {
            let name = record_name(text, tracked.path()).unwrap_or_default();
            format!("{}{name}: {cause}", tracked.path())
        }
        _ => cause,
    }
}

/// The id or key of the record that a path such as `upsert[3].vector[17]` leads into.
fn record_name(text: &str, path: &Path) -> Option<String> {
    let mut steps = path.iter();
    let (Segment::Map { key: list }, Segment::Seq { index }) = (steps.next()?, steps.next()?)
    else {
        return None;
    };
    let text = outside_strings(text, |mut bare, out| {
        while let Some(at) = bare.find(['N', 'I']) {
            out.push_str(&bare[..at]);
            let token = NON_FINITE.iter().find(|token| bare[at..].starts_with(**token));
            out.push_str(if token.is_some() { "0" } else { &bare[at..=at] });
            bare = &bare[at + token.map_or(1, |token| token.len())..];
        }
        out.push_str(bare);
    });
    let records = field(&text, list)?;
    let Counted::<RawJson>(records) = serde_json::from_str(&records.0).ok()?;
    let record = &records.get(*index)?.0;
    ["id", "key"].iter().find_map(|name| Some(format!(" ({name} {:.130})", field(record, name)?.0)))
}

/// One field of an object. The others, which may be millions, take no memory.
fn field<'a>(object: &'a str, name: &str) -> Option<RawJson<'a>> {
    struct Named<'n>(&'n str);
    impl<'de> Visitor<'de> for Named<'_> {
        type Value = Option<RawJson<'de>>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
            let mut found = None;
            while let Some((name, value)) = fields.next_entry::<String, RawJson>()? {
                found = found.or((name == self.0).then_some(value));
            }
            Ok(found)
        }
    }
    serde_json::Deserializer::from_str(object).deserialize_map(Named(name)).ok()?
}
