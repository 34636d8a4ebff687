//! Drives the protocol with real sockets, timers and a disk.
