//! `hopstep up --witness`, when it names a folder that the cluster has not been given.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use hopstep_control::Wait;
use hopstep_net::{Cluster, Credential, Net};
use hopstep_node::admin;

use crate::connect::visit;
use crate::folder::{self, CLUSTER_FILE, NODE_CREDENTIAL};

/// Comes before any node hears of the folder, as saving would wait for one that cannot be used.
pub fn check(witness: &Path, home: &Path) -> Result<()> {
    let is_new = !witness.exists();
    let folder = folder::make_private(witness)?;
    if is_new && folder.starts_with(home) {
        std::fs::remove_dir(&folder)?;
    }
    ensure!(
        !folder.starts_with(home),
        "a witness in {} would be rolled back with the cluster: choose a folder outside it",
        home.display()
    );
    tempfile::tempfile_in(&folder).map(drop).with_context(|| format!("cannot write in {}", folder.display()))
}

/// Tells the cluster, whose running nodes have not read the new cluster file. Gives what saving then waits for.
pub async fn give(
    witness: &Path,
    home: &Path,
    before: Option<PathBuf>,
    wait: Option<Wait>,
) -> Result<Option<Wait>> {
    if let Some(wait) = wait.filter(|it| !it.is_for_witness()) {
        bail!(
            "the nodes serve, but run this again to give them the witness once saving goes on. Just now, {}",
            wait.notice
        );
    }
    let (cluster, credential) =
        (Cluster::load(&home.join(CLUSTER_FILE))?, Credential::load(&home.join(NODE_CREDENTIAL))?);
    let giving = async |net: &mut Net| Ok(admin::give_witness(net, witness).await);
    match visit(&cluster, &credential, giving).await? {
        Ok(wait) => Ok(wait),
        Err(why) => {
            folder::save_cluster(home, cluster.nodes, false, before)?;
            Err(why.context(format!("{} cannot be the witness", witness.display())))
        }
    }
}
