//! What callers are told of objects that are damaged.

use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;

use super::*;

fn store_on(objects: impl ObjectStore) -> Store {
    Store::new(Arc::new(objects), Duration::from_secs(30), Arc::new(Metrics::default()))
}

#[tokio::test]
async fn a_range_past_the_end_of_a_cut_object_is_empty_and_no_outage() {
    let dir = tempfile::tempdir().unwrap();
    let folder = LocalFileSystem::new_with_prefix(&dir).unwrap();
    for store in [store_on(InMemory::new()), store_on(folder)] {
        let path = Path::from("cut");
        for (left, range, read) in [("", 0..9, ""), ("abc", 3..9, ""), ("abc", 1..9, "bc")] {
            store.put(&path, left).await.unwrap();
            assert_eq!(store.get_range(&path, range).await.unwrap().unwrap(), read);
        }
        assert_eq!(store.get_range(&"missing".into(), 3..9).await.unwrap(), None);
        assert_eq!((store.metrics.store_failures.get(), store.trouble()), (0, None));
    }
}
