//! A command's connection to a cluster.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use hopstep_net::{Cluster, Credential, Net};
use hopstep_protocol::GuestKind;

pub const ANSWER_WITHIN: Duration = Duration::from_secs(20);

pub fn cluster_file(named: Option<&Path>) -> Result<&Path> {
    named.context("no cluster is named: give --cluster FILE or set HOPSTEP_CLUSTER")
}

/// Connects, does `work` and says goodbye, all within a time limit.
pub async fn visit<T>(
    cluster: &Cluster,
    credential: &Credential,
    work: impl AsyncFnOnce(&mut Net) -> Result<T>,
) -> Result<T> {
    let visit = async {
        let mut net = Net::guest(cluster, credential, GuestKind::Tool, None).await?;
        let outcome = work(&mut net).await;
        net.close().await;
        outcome
    };
    let outcome = tokio::time::timeout(ANSWER_WITHIN, visit).await.ok();
    outcome.with_context(|| format!("the cluster did not answer within {ANSWER_WITHIN:?}"))?
}
