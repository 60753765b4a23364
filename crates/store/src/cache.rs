//! One node's memory of immutable things, within one budget for all regions.

use std::any::{Any, TypeId};
use std::hash::{BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use cellsync_protocol::Digest;
use quick_cache::{OptionsBuilder, Weighter};
use serde::Serialize;

use crate::Result;

/// About what the cache itself spends on an entry.
const ENTRY_BYTES: usize = 192;
/// For sizing the cache's tables.
const USUAL_ENTRY_BYTES: usize = 16 << 10;
/// The share that is kept for what has been used twice. Most values are new and soon superseded.
const HOT_SHARE: f64 = 0.5;

#[derive(Clone, PartialEq, Eq)]
struct Name(TypeId, Digest);

/// Hashes decide what is evicted, and a type's id differs from build to build. Without it, a
/// simulation repeats in any build.
impl Hash for Name {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.1.hash(hasher);
    }
}

/// A value, and the memory that it takes.
type Weighed = (Arc<dyn Any + Send + Sync>, usize);

/// Holds values by their type and a name that determines their content.
pub struct Cache(
    quick_cache::sync::Cache<Name, Weighed, ByBytes, BuildHasherDefault<DefaultHasher>>,
);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Name, Weighed> for ByBytes {
    fn weight(&self, _: &Name, (_, bytes): &Weighed) -> u64 {
        (bytes + ENTRY_BYTES) as u64
    }
}

impl Cache {
    pub fn new(budget_bytes: usize) -> Cache {
        // One shard and a fixed hash, so that a large pack fits and a simulation repeats.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(budget_bytes as u64)
            .estimated_items_capacity(budget_bytes.div_ceil(USUAL_ENTRY_BYTES))
            .hot_allocation(HOT_SHARE)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = Default::default();
        Cache(quick_cache::sync::Cache::with_options(options, ByBytes, hasher, lifecycle))
    }

    pub fn get<T: Any + Clone>(&self, name: &impl Serialize) -> Option<T> {
        self.0.get(&name_of::<T>(name)).map(value_of)
    }

    /// The value with this name. If there is none, one caller makes it and says how much memory it
    /// takes, while any others wait.
    pub fn get_or_load<'a, T: Any + Clone + Send + Sync, F, N: Serialize>(
        &'a self,
        name: &N,
        load: F,
    ) -> impl Future<Output = Result<T>> + use<'a, T, F, N>
    where
        F: Future<Output = Result<(T, usize)>>,
    {
        let name = name_of::<T>(name);
        let load = Box::pin(async { load.await.map(|(value, bytes)| weighed(value, bytes)) });
        async move { self.0.get_or_insert_async(&name, load).await.map(value_of) }
    }

    /// Keeps `value`, which takes `bytes` of memory.
    pub fn insert<T: Any + Send + Sync>(&self, name: &impl Serialize, value: T, bytes: usize) {
        self.0.insert(name_of::<T>(name), weighed(value, bytes));
    }

    /// Forgets a value that has been superseded, before it pushes out others.
    pub fn remove<T: Any>(&self, name: &impl Serialize) {
        self.0.remove(&name_of::<T>(name));
    }
}

fn name_of<T: Any>(name: &impl Serialize) -> Name {
    Name(TypeId::of::<T>(), Digest::of_value(name))
}

fn weighed<T: Any + Send + Sync>(value: T, bytes: usize) -> Weighed {
    (Arc::new(value), bytes)
}

fn value_of<T: Any + Clone>((value, _): Weighed) -> T {
    value.downcast_ref().cloned().expect("its type is part of its name")
}
