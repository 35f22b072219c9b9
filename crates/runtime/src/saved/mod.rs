//! Saved jobs, which the control group stores, and the values that go to the store with them.

mod jobs;
mod seal;

pub use self::jobs::{
    Running, Saved, ask_again_for_jobs, jobs_lost_peer, on_job_assigned, on_job_status, open_job,
    relay_job_request, save_result, seal_result, submit_job, take_job_status, take_save_answer, watch_job,
};
pub use self::seal::{Purpose, Seals, advance_seal, advance_seals_with};
