//! NumPy's .npz format: a ZIP archive of arrays. One is the vectors, and the rest are fields.

use std::fs::File;
use std::io;

use anyhow::{Context, Result, bail, ensure};
use zip::{CompressionMethod, ZipArchive};

use super::fields::{LEAVE_OUT, is_named_like_a_vector};
use super::format::temporary_copy;
use super::npy::{Array, Npy};
use super::{Entry, Fields, Source, Stream};

pub struct Npz {
    vectors: Npy,
    columns: Vec<(String, Array)>,
}

impl Npz {
    pub fn open(file: File, fields: &Fields) -> Result<Npz> {
        let mut arrays = arrays(&file)?;
        let matrices = arrays.iter().filter(|(_, array)| matches!(array.shape(), [_, (2..)]));
        // Such as a model's output for each token, which must not lose to a matrix of something else.
        let is_rival = |(name, array): &(String, Array)| {
            array.shape().len() > 2 && is_named_like_a_vector(name)
        };
        let has_rival = arrays.iter().any(is_rival);
        let name = match &matrices.collect::<Vec<_>>()[..] {
            [(name, _)]
                if fields.required_vector().is_none()
                    && (!has_rival || is_named_like_a_vector(name)) =>
            {
                name
            }
            _ => fields.vector(arrays.iter().map(|(name, _)| &name[..]))?,
        };
        let position = arrays.iter().position(|(other, _)| other == name);
        let (name, vectors) = arrays.remove(position.expect("it is one of them"));
        let rows = vectors.shape().first().copied();
        let vectors = Npy::new(vectors).with_context(|| format!("the array {name:?}"))?;

        // An array holds a value for each row, so its name is often a plural.
        let has_id = arrays.iter().any(|(name, _)| fields.is_id(name));
        let has_payload = arrays.iter().any(|(name, _)| name == "payload");
        for (name, _) in &mut arrays {
            let is_id = name == "ids" && !has_id && fields.is_id("id");
            if is_id || name == "payloads" && !has_payload && fields.wants("payload") {
                name.pop();
            }
        }
        arrays.retain(|(name, _)| fields.wants(name));
        for (name, array) in &arrays {
            let shape = array.shape();
            ensure!(
                shape.first().copied() == rows,
                "the array {name:?} has the shape {shape:?}, not a value for each vector: {LEAVE_OUT}"
            );
        }
        Ok(Npz { vectors, columns: arrays })
    }
}

fn arrays(file: &File) -> Result<Vec<(String, Array)>> {
    let mut archive = ZipArchive::new(file).context("it is not an .npz file, or is cut off")?;
    let mut arrays = Vec::new();
    for number in 0..archive.len() {
        let mut member = archive.by_index(number)?;
        let Some(name) = member.name()?.strip_suffix(".npy").map(String::from) else {
            bail!("it is {}", what_holds(&member.name()?));
        };
        let array = match (member.compression(), member.data_start()) {
            (CompressionMethod::Stored, Some(start)) => {
                // Reading it to its end compares its checksum.
                let read = io::copy(&mut member, &mut io::sink()).context("it is damaged");
                read.and_then(|bytes| Array::within(file.try_clone()?, start..start + bytes))
            }
            _ => temporary_copy(member).and_then(Array::open),
        };
        let array = array.with_context(|| format!("the array {name:?}"))?;
        arrays.push((name, array));
    }
    Ok(arrays)
}

/// What kind of ZIP archive has a file of this name.
fn what_holds(name: &str) -> &'static str {
    if name.ends_with("data.pkl") {
        "PyTorch's: save it as .npy, with np.save(OUT, torch.load(FILE))"
    } else if name.ends_with(".xml") || name.ends_with(".rels") || name == "mimetype" {
        "a spreadsheet or a document: save it as CSV"
    } else {
        "a ZIP archive: unpack it"
    }
}

impl Source for Npz {
    fn count(&self) -> Option<u64> {
        self.vectors.count()
    }

    fn entries<'a>(&'a self, fields: &'a Fields) -> Result<Stream<'a, Entry>> {
        let mut entries = self.vectors.entries(fields)?;
        let id = fields.id(self.columns.iter().map(|(name, _)| &name[..]));
        for (name, array) in &self.columns {
            let whose = move || format!("the array {name:?}: save it otherwise, or {LEAVE_OUT}");
            let values = if id == Some(name) { array.id_column() } else { array.column() };
            let values = values.with_context(whose)?;
            entries = Box::new(entries.zip(values).map(move |(entry, value)| {
                let mut entry = entry?;
                entry.fields.insert(name.clone(), value.with_context(whose)?);
                Ok(entry)
            }));
        }
        Ok(entries)
    }
}
