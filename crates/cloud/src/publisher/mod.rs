//! Turns each region's log into what devices download: manifests, packs, cells and receipts.
