//! A device's local HTTP API: its [routes](device_router), and a [server](serve) for them.

mod connections;
mod listen;
mod routes;

pub use listen::serve;
pub use routes::device_router;
