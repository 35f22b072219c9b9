//! `hopstep actors`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use hopstep_client::{Surveyor, Tool};
use hopstep_protocol::actors::{ActorRow, ActorState};
use hopstep_protocol::survey::{Answer, Question, Response};
use serde_json::{Value, json};

use crate::connect::cluster_file;
use crate::say;
use crate::table::table;

#[derive(clap::Args)]
pub struct ActorsArgs {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// What the nodes have said.
#[derive(Default)]
pub struct Listing {
    /// Each with its node, if it has one.
    rows: Vec<(Option<String>, ActorRow)>,
    hidden: u64,
    silent: Vec<String>,
}

pub fn actors(ActorsArgs { json }: ActorsArgs, cluster: Option<&Path>) -> Result<()> {
    let listing = Listing::gather(&mut Tool::connect(cluster_file(cluster)?)?)?;
    say(if json { format!("{:#}", listing.json()) } else { listing.text() });
    Ok(())
}

impl Listing {
    pub fn gather(tool: &mut Tool) -> Result<Self> {
        let mut listing = Listing::default();
        for Response { name, answer, .. } in tool.ask_nodes(Question::Actors)? {
            match answer {
                Some(Answer::Actors(its)) => {
                    listing
                        .rows
                        .extend(its.rows.into_iter().map(|row| (row.is_placed.then(|| name.clone()), row)));
                    listing.hidden += its.hidden;
                }
                Some(_) => {}
                None => listing.silent.push(name),
            }
        }
        // Nodes answer at different moments, so two can have an actor that has just moved.
        listing.rows.sort_by_key(|(_, row)| (row.actor, std::cmp::Reverse((row.restarts, row.state))));
        listing.rows.dedup_by_key(|(_, row)| row.actor);
        listing.rows.sort_by(|(_, a), (_, b)| (&a.class, &a.name).cmp(&(&b.class, &b.name)));
        Ok(listing)
    }

    pub fn json(&self) -> Value {
        let rows = self.rows.iter().map(|(node, row)| {
            json!({
                "actor_id": row.actor.to_string(),
                "name": row.name.as_ref().map(|it| &it.name),
                "namespace": row.name.as_ref().map(|it| &it.namespace),
                "class": row.class,
                "user": row.user,
                "detached": row.is_detached,
                "node": node,
                "pid": row.pid,
                "state": state_of(row),
                "restarts": row.restarts,
                "max_restarts": if row.max_restarts == u32::MAX { -1 } else { i64::from(row.max_restarts) },
                "calls": row.calls,
                "resources": resources_of(row),
            })
        });
        json!({"actors": rows.collect::<Value>(), "hidden": self.hidden, "silent_nodes": self.silent})
    }

    fn text(&self) -> String {
        let rows = self.rows.iter().map(|(node, row)| {
            let resources = resources_of(row).into_iter().map(|(name, amount)| format!("{name}={amount}"));
            vec![
                row.actor.to_string(),
                row.name.as_ref().map_or("-".into(), |it| it.name.clone()),
                row.class.clone(),
                row.user.clone(),
                node.clone().unwrap_or("-".into()),
                state_of(row).into(),
                row.restarts.to_string(),
                row.calls.to_string(),
                Vec::from_iter(resources).join(" "),
            ]
        });
        let headings =
            ["ACTOR", "NAME", "CLASS", "USER", "MACHINE", "STATE", "RESTARTS", "CALLS", "RESOURCES"];
        let mut lines = vec![if self.rows.is_empty() { "No actors.".into() } else { table(&headings, rows) }];
        if self.hidden > 0 {
            lines.push(format!("{} of other users need the oncall role.", self.hidden));
        }
        if !self.silent.is_empty() {
            lines.push(format!("No answer from {}.", self.silent.join(", ")));
        }
        lines.join("\n")
    }
}

fn state_of(row: &ActorRow) -> &'static str {
    match row.state {
        ActorState::Waiting => "waiting",
        ActorState::Starting if row.restarts > 0 => "restarting",
        ActorState::Starting => "starting",
        ActorState::Alive => "alive",
    }
}

fn resources_of(row: &ActorRow) -> BTreeMap<&str, f64> {
    row.resources.iter().map(|(name, thousandths)| (name.as_str(), *thousandths as f64 / 1000.0)).collect()
}
