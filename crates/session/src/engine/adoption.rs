//! Retries of marked work, and how they get a paused task back in place of running it again.

pub(crate) mod copies;
mod deeds;
pub(crate) mod fates;
pub(crate) mod launches;
pub(crate) mod orphans;
pub(crate) mod relatives;
pub(crate) mod retries;
pub(crate) mod rivals;
pub(crate) mod strays;
pub(crate) mod twin_jobs;
pub(crate) mod twins;
