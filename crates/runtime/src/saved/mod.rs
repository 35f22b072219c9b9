//! Saved jobs, which the control group stores, and the values that go to the store with them.

pub mod delays;
mod echoes;
mod gathering;
mod heirs;
mod jobs;
mod lookups;
mod reruns;

pub use self::echoes::{send_echo, take_echo};
pub use self::gathering::{
    Gatherings, Purpose, Submits, advance_gathering, advance_gatherings_with, condition_behind,
    withdraw_submits,
};
pub use self::heirs::on_survivor_message;
pub use self::jobs::{
    Running, Saved, ask_again_for_jobs, doubt_answer, forget_start, free_submitters_slots, gather_result,
    jobs_lost_peer, on_job_assigned, on_job_status, on_saving_waits, open_job, relay_job_request,
    save_marker, save_result, submit_job, take_job_status, take_save_answer, watch_job,
};
pub use self::lookups::{ask_for_key, ask_to_retry};
pub use self::reruns::{ended_tops, keep_ended_top};
