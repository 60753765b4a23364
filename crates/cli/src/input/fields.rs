//! Which named fields of a row are its vector, its id and its payload.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use cellsync_server::Payload;
use serde_json::value::RawValue;

use super::Entry;

const VECTOR_NAMES: [&str; 5] = ["vector", "embedding", "embeddings", "emb", "values"];

/// A row's fields, each as JSON text.
pub type Object = BTreeMap<String, Box<RawValue>>;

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
    /// Those of them that some row has had.
    #[arg(skip)]
    seen: BTreeSet<String>,
    /// Whether the usual names will do for a row that lacks `vector_field`.
    #[arg(skip)]
    or_usual: bool,
}

impl Fields {
    /// For another file, of which only the vectors are wanted, and which may be laid out alike.
    pub fn only_vectors(&self) -> Fields {
        let (vector_field, payload_fields) = (self.vector_field.clone(), Some(Vec::new()));
        Fields { vector_field, payload_fields, or_usual: true, ..Fields::default() }
    }

    /// The vector's field, among `names`.
    pub fn vector<'a>(&self, names: impl Iterator<Item = &'a str> + Clone) -> Result<&'a str> {
        let applies = |field: &&String| !self.or_usual || names.clone().any(|name| name == *field);
        let field = self.vector_field.as_ref().filter(applies);
        let wanted = |name: &&str| match field {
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

    /// Whether a field other than the vector's is read at all.
    pub fn wants(&self, name: &str) -> bool {
        self.is_id(name)
            || self.payload_fields.as_ref().is_none_or(|kept| kept.iter().any(|k| k == name))
    }

    pub fn is_id(&self, name: &str) -> bool {
        self.id_field.as_ref().map_or(name.eq_ignore_ascii_case("id"), |field| name == field)
    }

    /// Makes an entry of a vector and its row's other fields.
    pub(super) fn entry(&mut self, vector: Vec<f32>, mut others: Object) -> Result<Entry> {
        // Lower case sorts last, so `id` goes before `ID`.
        let id_name = others.keys().rfind(|name| self.is_id(name)).cloned();
        let id = id_name.as_ref().map(|name| id_text(&others[name])).transpose()?;
        if let (Some(name), None) = (&self.id_field, &id) {
            bail!("it has no field {name:?}");
        }
        match &self.payload_fields {
            Some(kept) => {
                others.retain(|name, _| kept.contains(name));
                self.seen.extend(others.keys().cloned());
            }
            None => others.retain(|name, _| Some(name) != id_name.as_ref()),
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

    /// After the last row: a mistyped name must not leave every payload short of a field.
    pub fn check_all_seen(&self) -> Result<()> {
        match self.payload_fields.iter().flatten().find(|name| !self.seen.contains(*name)) {
            Some(name) => bail!("no row has the field {name:?}, which --payload-fields names"),
            None => Ok(()),
        }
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
