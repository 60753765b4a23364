//! Which named fields of a row are its vector, its id and its payload.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use cellsync_server::Payload;
use serde_json::value::RawValue;

use super::Entry;

const VECTOR_NAMES: [&str; 5] = ["vector", "embedding", "embeddings", "emb", "values"];

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Fields {
    /// The field that holds the vector [default: vector, embedding, embeddings, emb or values]
    #[arg(long, value_name = "NAME")]
    vector_field: Option<String>,
    /// The field that holds the id [default: id, if there is one]
    #[arg(long, value_name = "NAME")]
    id_field: Option<String>,
    /// The fields that make up the payload [default: the field `payload`, or else all the others]
    #[arg(long, value_name = "NAMES", value_delimiter = ',', num_args = 0..=1)]
    payload_fields: Option<Vec<String>>,
}

impl Fields {
    /// The vector's field, among `names`.
    pub fn vector<'a>(&self, names: impl Iterator<Item = &'a str> + Clone) -> Result<&'a str> {
        let wanted = |name: &&str| match &self.vector_field {
            Some(field) => name == field,
            None => VECTOR_NAMES.iter().any(|usual| usual.eq_ignore_ascii_case(name)),
        };
        match names.clone().filter(wanted).collect::<Vec<_>>()[..] {
            [name] => Ok(name),
            _ => {
                let names: Vec<_> = names.collect();
                bail!("which of the fields {names:?} is the vector? Give --vector-field")
            }
        }
    }

    /// Makes an entry of a vector and its row's other fields.
    pub(super) fn entry(
        &self,
        vector: Vec<f32>,
        mut others: BTreeMap<String, &RawValue>,
    ) -> Result<Entry> {
        let id_name = match &self.id_field {
            Some(name) if others.contains_key(name) => Some(name.clone()),
            Some(name) => bail!("it has no field {name:?}"),
            None => {
                ["id", "ID", "Id"].into_iter().map(String::from).find(|n| others.contains_key(n))
            }
        };
        let id = id_name.and_then(|name| others.remove(&name)).map(id_text).transpose()?;
        if let Some(kept) = &self.payload_fields {
            others.retain(|name, _| kept.contains(name));
        }
        let payload = match others.remove("payload") {
            Some(payload) => {
                let names: Vec<_> = others.keys().collect();
                ensure!(
                    names.is_empty(),
                    "it has a payload and also {names:?}: give --payload-fields"
                );
                payload.get().to_owned()
            }
            None if others.is_empty() => "null".to_owned(),
            None => serde_json::to_string(&others)?,
        };
        Ok(Entry { id, payload: serde_json::from_str::<Payload>(&payload)?.0, vector })
    }
}

fn id_text(id: &RawValue) -> Result<String> {
    let text = id.get();
    if text.parse::<i128>().is_ok() {
        return Ok(text.into());
    }
    match serde_json::from_str(text) {
        Ok(id) => Ok(id),
        Err(_) => bail!("the id is {text:.40}, but must be a string or a whole number"),
    }
}
