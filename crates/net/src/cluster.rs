//! `cluster.json`: where the nodes are, and which credential to show them.

use std::fs::{self, File};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use hopstep_protocol::OPERATOR;
use serde::{Deserialize, Serialize};

use crate::credential::{Credential, read_small, replace_file};
use crate::error::Error;
use crate::task_user::task_user;

const WHAT: &str = "cluster file";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// Any one of these is enough: the others are learned from it.
    pub nodes: Vec<NodeAddress>,
    /// In the file, a relative path starts beside the file.
    pub credential: PathBuf,
    /// It is one script's own, and lasts no longer, so no credential but this one can be meant for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub embedded: bool,
    /// The clusters that this one was restored from, and when. Their nodes have the same credentials, and are refused.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<String>,
    /// A folder outside the cluster, at this path on every node that may vote. Only nodes use it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness: Option<PathBuf>,
    /// The operator's word that nodes with these credentials leave the witness of any earlier ones alone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_witness: bool,
    /// The file that it was loaded from.
    #[serde(skip)]
    pub path: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddress {
    pub name: String,
    /// `host:port`.
    pub address: String,
}

/// Where a running cluster comes from.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Descent {
    /// Its id, and those of the clusters that it was started again from.
    pub lineage: Vec<u64>,
    /// The clusters whose backups it has been through.
    pub restored_from: Vec<u64>,
    /// The wall clock at the last of those restores.
    pub restored_ms: u64,
}

impl Descent {
    pub fn is_replaced_by_restore(&self, of: u64, at_ms: u64) -> bool {
        self.lineage.contains(&of) || (self.restored_from.contains(&of) && self.restored_ms < at_ms)
    }
}

impl Cluster {
    pub fn load(path: &Path) -> Result<Self, Error> {
        let mut cluster = Self::read(path)?;
        let beside = |file: &Path| file.parent().unwrap_or(file).join(&cluster.credential);
        // A link may have a credential of its own beside it.
        let real = path.canonicalize().ok().filter(|_| path.is_symlink() && !beside(path).exists());
        cluster.credential = beside(real.as_deref().unwrap_or(path));
        cluster.path = std::path::absolute(path).ok();
        Ok(cluster)
    }

    fn read(path: &Path) -> Result<Self, Error> {
        let text = File::open(path).and_then(read_small).map_err(|why| Error::file(WHAT, path, why))?;
        Self::parse(&text).map_err(|why| Error::file(WHAT, path, why))
    }

    /// An entry of `replaces`.
    pub fn replacement(of: u64, at_ms: u64) -> String {
        format!("{of:016x}@{at_ms}")
    }

    fn replacements(&self) -> impl Iterator<Item = (u64, u64)> {
        let entries = self.replaces.iter().map(|it| it.split_once('@').unwrap_or((it, "")));
        entries.filter_map(|(of, ms)| Some((u64::from_str_radix(of, 16).ok()?, ms.parse().unwrap_or(0))))
    }

    /// A restore may have been noted in the file since that was loaded.
    pub(crate) fn has_replaced(&self, other: &Descent) -> bool {
        let now = self.path.as_deref().and_then(|path| Self::read(path).ok());
        let mut replacements = now.iter().chain([self]).flat_map(Self::replacements);
        replacements.any(|(of, at_ms)| other.is_replaced_by_restore(of, at_ms))
    }

    /// A restore may never be noted in this guest's file.
    pub(crate) fn learn_restores(&mut self, reached: &Descent) {
        for entry in reached.restored_from.iter().map(|&of| Self::replacement(of, reached.restored_ms)) {
            if !self.replaces.contains(&entry) {
                self.replaces.push(entry);
            }
        }
    }

    /// When any of these clusters was last restored, unless the file is of another authority's cluster.
    pub fn latest_restore(path: &Path, clusters: &[u64], authority: &str) -> Option<u64> {
        let cluster =
            Self::read(path).ok().filter(|it| it.authority(path).is_none_or(|it| it == authority))?;
        cluster.replacements().filter(|(of, _)| clusters.contains(of)).map(|(_, at_ms)| at_ms).max()
    }

    /// The witness that the file names, unless it is of another authority's cluster.
    pub fn witness_for(path: &Path, authority: &str) -> Result<Option<PathBuf>, Error> {
        let cluster = Self::read(path)?;
        match &cluster.witness {
            Some(it) if it.is_relative() => {
                Err(Error::file(WHAT, path, "its witness needs an absolute path"))
            }
            Some(_) if cluster.authority(path).is_some_and(|it| it != authority) => Ok(None),
            _ => Ok(cluster.witness),
        }
    }

    /// A trial with credentials of its own may have been started in a shell that has another cluster's file.
    fn authority(&self, path: &Path) -> Option<String> {
        let beside = [self.credential.as_path(), Path::new("node.pem")]
            .map(|it| path.parent().unwrap_or(path).join(it));
        beside.iter().find_map(|it| Credential::load(it).ok()).map(|it| it.authority())
    }

    pub fn note_replaced(path: &Path, entries: Vec<String>, authority: &str) -> Result<(), Error> {
        let mut cluster = Self::read(path)?;
        if cluster.authority(path).is_none_or(|it| it != authority) {
            return Err(Error::file(WHAT, path, "it leads to no credential of this cluster"));
        }
        cluster
            .replaces
            .retain(|old| entries.iter().all(|new| new.split('@').next() != old.split('@').next()));
        cluster.replaces.extend(entries);
        cluster.save(path)
    }

    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        let cluster: Self =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|why| why.to_string())?;
        if cluster.nodes.is_empty() { Err("it lists no nodes".into()) } else { Ok(cluster) }
    }

    /// Replaces the file in one step, so no reader sees half of it.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let text = serde_json::to_string_pretty(self).map_err(|why| Error::file(WHAT, path, why))?;
        replace_file(path, &(text + "\n"), 0o644).map_err(|why| Error::file(WHAT, path, why))
    }

    /// Whether one authority issued both clusters' credentials.
    pub fn has_authority_of(&self, other: &Self) -> Result<bool, Error> {
        Ok(self.load_credential()?.authority() == other.load_credential()?.authority())
    }

    /// The credential that `$HOPSTEP_CREDENTIAL` names, or else the file's own.
    pub fn load_credential(&self) -> Result<Credential, Error> {
        let chosen = std::env::var_os("HOPSTEP_CREDENTIAL").filter(|path| !path.is_empty() && !self.embedded);
        let path = chosen.as_ref().map_or(self.credential.as_path(), Path::new);
        // A node puts /dev/null over the keys that it hides.
        if fs::metadata(path).is_ok_and(|it| it.file_type().is_char_device())
            && let Some(user) = task_user(None)
        {
            return Err(Error::NotTheTasksUser { user, holder: OPERATOR.into(), path: path.into() });
        }
        let credential = Credential::load(path)?;
        match (task_user(Some(&credential.authority())), &credential.identity().user) {
            (Some(user), holder) if user != *holder => {
                Err(Error::NotTheTasksUser { user, holder: holder.clone(), path: path.into() })
            }
            _ => Ok(credential),
        }
    }
}
