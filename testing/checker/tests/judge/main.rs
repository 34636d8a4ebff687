//! The checker against anomalies written by hand, and against a model store on random histories.

mod anomalies;
mod random;
mod script;
mod store;
mod watches;
