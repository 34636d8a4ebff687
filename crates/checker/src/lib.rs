//! Judges recorded histories for strict serializability.
