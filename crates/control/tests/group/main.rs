//! The control group through its public API.

mod crowds;
mod disks;
mod figures;
mod jobs;
mod membership;
mod rig;
mod spots;
mod spread;
