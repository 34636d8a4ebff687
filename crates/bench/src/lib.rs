//! The Tallgrass workload, through the public API.
