//! What is wrong with something that is stored, and which object is to blame.

use std::fmt;
use std::ops::Deref;

use object_store::path::Path;

/// A message for people, with the path that a repair goes by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    message: String,
    object: Option<Path>,
}

impl Fault {
    /// Says that the object at `path` is as the `predicate` has it.
    pub fn of(path: &Path, predicate: &str) -> Fault {
        Fault::from(format!("the stored object {path} {predicate}")).blaming(path.clone())
    }

    /// The same message, for a fault that a sound copy of `object` would end.
    pub fn blaming(self, object: Path) -> Fault {
        Fault { object: Some(object), ..self }
    }

    /// The object to blame, if one is known.
    pub fn object(&self) -> Option<&Path> {
        self.object.as_ref()
    }

    /// The same fault, with the message that `reword` makes of the present one.
    pub fn reworded(self, reword: impl FnOnce(&str) -> String) -> Fault {
        Fault { message: reword(&self.message), ..self }
    }
}

impl From<String> for Fault {
    fn from(message: String) -> Fault {
        Fault { message, object: None }
    }
}

impl From<&str> for Fault {
    fn from(message: &str) -> Fault {
        message.to_owned().into()
    }
}

impl From<Fault> for String {
    fn from(fault: Fault) -> String {
        fault.message
    }
}

impl Deref for Fault {
    type Target = str;

    fn deref(&self) -> &str {
        &self.message
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.message.fmt(f)
    }
}

impl PartialEq<&str> for Fault {
    fn eq(&self, message: &&str) -> bool {
        self.message == *message
    }
}
