//! `hopstep credentials`.

use std::fs::{self, File};
use std::io::Write;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use hopstep_net::{Authority, Cluster, NodeAddress};
use hopstep_node::{RevokedList, admin};
use hopstep_protocol::{Identity, Role, printable};

use crate::args::{CredentialsAction, UserRole};
use crate::connect::{cluster_file, visit};
use crate::folder::{
    self, AUTHORITY_FILE, CLUSTER_FILE, FIRST_START_FILE, NODE_CREDENTIAL, OPERATOR_CREDENTIAL,
};
use crate::say;

const USER_CREDENTIAL: &str = "credential.pem";
/// Beside the authority: the user and fingerprint of each credential that it has issued.
const ISSUED_FILE: &str = "issued.txt";

pub async fn credentials(action: CredentialsAction, cluster: Option<&Path>) -> Result<()> {
    match action {
        CredentialsAction::Create { dir, nodes, witness, no_witness } => {
            create(&dir, nodes, witness, no_witness)
        }
        CredentialsAction::Issue { user, role, out } => issue(cluster_file(cluster)?, user, role, out),
        CredentialsAction::Revoke { name } => revoke(cluster_file(cluster)?, &name).await,
    }
}

fn make_unused(dir: &Path) -> Result<PathBuf> {
    ensure!(!dir.join(CLUSTER_FILE).exists(), "{} already holds a {CLUSTER_FILE}", dir.display());
    folder::make_private(dir)
}

/// All loopback addresses are one host.
fn host_of(node: &NodeAddress) -> String {
    let host = node.address.rsplit_once(':').map_or(&node.address[..], |(host, _)| host);
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => "localhost".into(),
        _ => host.to_ascii_lowercase(),
    }
}

fn create(dir: &Path, nodes: Vec<NodeAddress>, witness: Option<PathBuf>, no_witness: bool) -> Result<()> {
    ensure!(
        witness.is_some() || no_witness || nodes.iter().all(|it| host_of(it) == host_of(&nodes[0])),
        "a cluster on several hosts needs --witness DIR, a folder that they all share, by which it notices a rollback or \
         a restore. To go without, give --no-witness: a saved job's key can then get a second result"
    );
    let dir = make_unused(dir)?;
    for file in [AUTHORITY_FILE, NODE_CREDENTIAL, OPERATOR_CREDENTIAL] {
        ensure!(
            !dir.join(file).exists(),
            "{} already holds {file}: new credentials need a folder that has none",
            dir.display()
        );
    }
    folder::ensure_credentials(&dir)?;
    fs::write(
        dir.join(FIRST_START_FILE),
        "The first node that serves with this node.pem deletes this file.\n",
    )?;
    let (file, credential) = (dir.join(CLUSTER_FILE), OPERATOR_CREDENTIAL.into());
    Cluster { nodes, credential, witness: witness.clone(), no_witness, ..Cluster::default() }.save(&file)?;
    say(format_args!("Wrote {}, and the credentials beside it.", file.display()));
    say(format_args!(
        "Copy {CLUSTER_FILE} and {NODE_CREDENTIAL} to each machine. Keep {AUTHORITY_FILE} to yourself."
    ));
    match witness {
        Some(folder) => {
            say(format_args!("Mount the witness at {} on each, before its node starts.", folder.display()));
            if let Err(why) = hopstep_control::prepare_witness(&folder) {
                say(format_args!(
                    "It cannot be prepared from here: {why}. So once the nodes serve, run the command that \
                     `hopstep status` shows."
                ));
            }
        }
        None => {
            say("The cluster has no --witness, so it cannot always tell that it was rolled back or replaced.")
        }
    }
    Ok(())
}

fn issue(file: &Path, user: String, role: UserRole, out: Option<PathBuf>) -> Result<()> {
    let Cluster { nodes, replaces, .. } = Cluster::load(file)?;
    let role = match role {
        UserRole::Engineer => Role::Engineer,
        UserRole::Oncall => Role::Oncall,
        UserRole::Operator => Role::Operator,
    };
    let authority = Authority::load(&file.with_file_name(AUTHORITY_FILE))?;
    let credential = authority.issue(&Identity { user: user.clone(), role })?;
    let out = make_unused(out.as_deref().unwrap_or(Path::new(&user)))?;
    credential.save(&out.join(USER_CREDENTIAL))?;
    let mut issued = File::options().append(true).create(true).open(file.with_file_name(ISSUED_FILE))?;
    writeln!(issued, "{user} {}", credential.fingerprint())?;
    Cluster { nodes, credential: USER_CREDENTIAL.into(), replaces, ..Cluster::default() }
        .save(&out.join(CLUSTER_FILE))?;
    if RevokedList::beside(file, &credential)?.names.contains(&user) {
        eprintln!("hopstep: the name {user} has been revoked, so nodes will refuse this credential too");
    }
    say(format_args!("Give {user} the folder {}, and have them use its {CLUSTER_FILE}.", out.display()));
    say(format_args!("Fingerprint: {}", credential.fingerprint()));
    Ok(())
}

async fn revoke(file: &Path, name: &str) -> Result<()> {
    let cluster = Cluster::load(file)?;
    let credential = cluster.load_credential()?;
    let is_fingerprint =
        name.len() == credential.fingerprint().len() && name.bytes().all(|it| it.is_ascii_hexdigit());
    let name = &if is_fingerprint { name.to_ascii_lowercase() } else { name.to_owned() }[..];
    ensure!(
        name != credential.identity().user && name != credential.fingerprint(),
        "that is the credential you are using: issue another operator's, and revoke this one with it"
    );
    visit(&cluster, &credential, async |net| admin::revoke(net, name).await).await?;
    if let Err(why) = RevokedList::beside(file, &credential).and_then(|mut list| list.add(vec![name.into()]))
    {
        eprintln!("hopstep: {why:#}");
    }
    say(format_args!("Revoked {}.", printable(name)));
    let list = file.with_file_name(ISSUED_FILE);
    if fs::read_to_string(&list).is_ok_and(|issued| !issued.split_whitespace().any(|word| word == name)) {
        say(format_args!("Check the spelling: {} lists no such credential.", list.display()));
    }
    Ok(())
}
