//! An index with its leaves and its stop rule.

use cellsync::Device;
use cellsync_frozen::story::CALIBRATED;

use super::RELEASE;
use crate::*;

#[tokio::test(start_paused = true)]
async fn a_calibrated_index_finds_every_record_as_it_opens_and_after_upkeep_with_no_download() {
    let dir = RELEASE.copy_of("calibrated");
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    let tablet = open_tablet(dir.path(), &RELEASE.token("calibrated"), unused_link(), 7).unwrap();
    assert_holds(&tablet, &CALIBRATED.collect());
    while tablet.maintain().unwrap() {}
    assert_holds(&tablet, &CALIBRATED.collect());
}
