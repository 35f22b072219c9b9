//! `hopstep top`: what the cluster is doing, and for whom (journal/152).

mod live;
mod report;
mod tables;

use std::io::{self, IsTerminal};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hopstep_client::Tool;

#[cfg(feature = "debugger")]
pub use self::report::Counts;
pub use self::report::Report;
use crate::connect::cluster_file;
use crate::say;
use crate::table::table;

/// The first question also opens a channel to every node.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct TopArgs {
    /// Print one report as JSON
    #[arg(long)]
    json: bool,
}

pub fn top(args: TopArgs, cluster: Option<&Path>) -> Result<()> {
    let mut tool = Tool::connect(cluster_file(cluster)?)?;
    if !args.json && io::stdout().is_terminal() {
        return live::run(tool);
    }
    let report = Report::gather(&mut tool, FIRST_ANSWER_WITHIN)?;
    if args.json {
        say(serde_json::to_string_pretty(&report)?);
    } else {
        say(tables::summary(&report).join("\n"));
        tables::all(&report).into_iter().for_each(|it| say(format!("\n{}", table(it.headings, it.rows))));
    }
    Ok(())
}
