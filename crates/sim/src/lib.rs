//! Drives the protocol with a seeded network, disk and clock.
