//! The folder that holds a cluster's file and credentials.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hopstep_net::{Authority, Cluster, NodeAddress};
use hopstep_protocol::{Identity, OPERATOR, Role};

pub const CLUSTER_FILE: &str = "cluster.json";
pub const AUTHORITY_FILE: &str = "authority.pem";
pub const NODE_CREDENTIAL: &str = "node.pem";
pub const OPERATOR_CREDENTIAL: &str = "operator.pem";
/// Beside new credentials, until a node has served with them.
pub const FIRST_START_FILE: &str = "first-start";

/// Makes a folder that only its owner can enter, unless it exists, and gives its one true path.
pub fn make_private(folder: &Path) -> Result<PathBuf> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.and_then(|()| folder.canonicalize()).with_context(|| format!("cannot make {}", folder.display()))
}

/// Makes whichever of the authority and the first two credentials is missing.
pub fn ensure_credentials(folder: &Path) -> Result<()> {
    let authority = folder.join(AUTHORITY_FILE);
    for (file, user, role) in
        [(NODE_CREDENTIAL, "node", Role::Node), (OPERATOR_CREDENTIAL, OPERATOR, Role::Operator)]
    {
        if !folder.join(file).exists() {
            if !authority.exists() {
                ensure!(
                    !folder.join(NODE_CREDENTIAL).exists() && !folder.join(OPERATOR_CREDENTIAL).exists(),
                    "{} lacks {file}, and the {AUTHORITY_FILE} that could issue it: put either back",
                    folder.display()
                );
                Authority::create()?.save(&authority)?;
            }
            Authority::load(&authority)?
                .issue(&Identity { user: user.into(), role })?
                .save(&folder.join(file))?;
        }
    }
    Ok(())
}

/// A node's credential, and where the cluster's other keys may have been left on its machine.
pub fn keys_beside(credential: &Path, cluster: Option<&Path>) -> std::io::Result<Vec<PathBuf>> {
    let names = [AUTHORITY_FILE, NODE_CREDENTIAL, OPERATOR_CREDENTIAL];
    let beside =
        cluster.into_iter().chain([credential]).flat_map(|it| names.map(|name| it.with_file_name(name)));
    beside.chain([credential.into()]).map(std::path::absolute).collect()
}

/// Writes the folder's `cluster.json`, which uses the operator's credential.
pub fn save_cluster(
    folder: &Path,
    nodes: Vec<NodeAddress>,
    embedded: bool,
    witness: Option<PathBuf>,
) -> Result<PathBuf> {
    let path = folder.join(CLUSTER_FILE);
    let old = Cluster::load(&path).unwrap_or_default();
    Cluster { nodes, credential: OPERATOR_CREDENTIAL.into(), embedded, witness, ..old }.save(&path)?;
    Ok(path)
}
