//! What a node gives to the control group, and what it hears back.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hopstep_net::{Credential, Descent};
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{Assigned, JobStatus};
use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::{JobId, Lapse, Member, PeerId};
use serde::{Deserialize, Serialize};

pub use crate::store::{BackupReader, BackupWriter, Contents};
use crate::store::{Chunk, Cursor};

pub const DEFAULT_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
pub const DEFAULT_STORE_LIMIT_BYTES: u64 = 8 << 30;
/// A piece may pass this by one row.
pub const MAX_BACKUP_PIECE_BYTES: usize = 2 << 20;
/// In the data folder of a node that waits. It may hold a token.
pub const TOKEN_FILE: &str = "accept-data-loss";
/// What an operator must do about nodes that a token or a restore leaves out. Nothing else can tell them.
pub const MOVE_OLD_FOLDERS: &str = "Move the data folders of the nodes that are given up out of their reach before they \
                                    boot, or they may save again as a second cluster";
/// Begins a line of the log that says which voters are missing.
pub const NEEDS_VOTERS: &str = "waiting for a majority of the voters with their own stores";
/// Begins one that says that waiting longer will not help.
pub const NEEDS_OPERATOR: &str = "the voters may lack saved results, and no other node is left to ask";

#[derive(Clone, Debug)]
pub struct Config {
    /// This life, with a fresh `peer` and the advertised address. The group sets `incarnation`, `number` and `up`.
    pub me: Member,
    /// Its files go in `control/` under this.
    pub data_dir: PathBuf,
    /// A folder that is not rolled back with `data_dir`.
    pub config_dir: Option<PathBuf>,
    /// It may name a witness. A restored node notes in it which cluster it replaces.
    pub cluster_file: Option<PathBuf>,
    /// Addresses of other nodes. It may hold this node's own.
    pub join: Vec<String>,
    /// Start a new cluster, unless this node or one on its join list has been in one.
    pub found: bool,
    /// These credentials have had no cluster, so a founder need not hear from all on its join list.
    pub is_first_start: bool,
    /// The cluster has no other nodes than this one and those on its join list.
    pub lists_all: bool,
    /// Go on without the missing voters. It acts once, on the log that a waiting node printed it for.
    pub accept_data_loss: Option<u32>,
    /// How long a result is kept. The leader's setting counts.
    pub retention: Duration,
    /// New jobs are refused past this many bytes of jobs and results. The leader's setting counts.
    pub store_limit_bytes: u64,
    pub credential: Credential,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is also a common one")]
pub enum Event {
    /// Every known name before `Joined`, this node's too, then each change.
    /// A name's old life is reported down before its new one is reported.
    Member(Member),
    /// These names, all reported down, are no longer listed. Nor may be any other whose `number` is at most `lives`.
    Forgotten {
        names: Vec<Arc<str>>,
        lives: u64,
    },
    /// The whole set of nodes that are to get no work that another could do. It starts empty.
    Dedicated(Vec<PeerId>),
    /// This life is a member. It comes once.
    Joined,
    /// This life is over. Drop the `Control`, end all attempts, and start again as a new peer.
    Evicted,
    /// This node cannot be a member, and trying again will not help. Show the error and exit.
    Failed(Error),
    /// From the leader's `set_briefing`, ahead of the jobs that this node takes over.
    Briefing(Box<Message>),
    /// Comes once for a job in one life, and before the status that answers its `Save`.
    JobAssigned(Assigned),
    JobStatus(JobId, JobStatus),
    /// Answers a `Finish` whose job a token has given up.
    JobGivenUp(JobId),
    /// The whole revoked set. If it is not empty, it first comes before `Joined`.
    Revoked(Vec<String>),
    /// Each decision about a session, after any eviction that was decided before it. The latest come before `Joined`.
    Lapse(Lapse),
    /// Those that this life has not been told of, oldest first.
    Cancels(Vec<CancelOrder>),
    /// Why saved jobs wait for voters or the witness, or `None` once they no longer do.
    SavingWaits(Option<String>),
    /// Incarnations can be compared only within one era. The first comes before `Joined`.
    Era(u64, Descent),
}

/// What the voters wait for, before they trust their stores. It names none if that is the witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub voters: Vec<String>,
    /// Those of them that show no store. For an only voter, the nodes that it waits for.
    pub missing: Vec<String>,
    /// Those of the missing that do not answer at all.
    pub silent: Vec<String>,
    /// What `--accept-data-loss` must say.
    pub token: u32,
    /// All that, in words.
    pub notice: String,
}

impl Wait {
    /// No token ends such a wait.
    pub const NO_TOKEN: u32 = 0;

    pub fn is_for_witness(&self) -> bool {
        self.voters.is_empty()
    }
}

/// The control group, as this node last heard of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Group {
    pub leader: Option<String>,
    pub voters: Vec<String>,
    /// The replicas that are up, and whose stores have not caught up in this life.
    pub behind: Vec<String>,
    /// As many voters as the live nodes call for are up and have caught up, and are spread over the zones.
    pub complete: bool,
    /// Saved jobs wait, while all else goes on.
    pub wait: Option<Wait>,
    pub witness: Option<PathBuf>,
}

/// How full this node's copy of the store is, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct StoreSize {
    /// What counts against the limit.
    pub used: u64,
    pub limit: u64,
    pub on_disk: u64,
    pub disk_free: u64,
}

/// How far one backup has got.
#[derive(Clone, Serialize, Deserialize)]
pub struct BackupPlace {
    pub(crate) backup: u64,
    pub(crate) cursor: Cursor,
}

#[derive(Serialize, Deserialize)]
pub struct BackupPiece {
    /// Empty at the end.
    pub rows: Chunk,
    pub next: BackupPlace,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the store in {}: {why}", path.display())]
    Store { path: PathBuf, why: std::io::Error },
    #[error("another node is already running as {name:?}, at {address}: give this one a name of its own")]
    NameTaken { name: String, address: String },
    #[error("cannot join: {0}")]
    Refused(String),
    #[error(
        "cannot join: the cluster at {address} was started again from an older log than the one in {}, which may hold \
         the only copy of some results. To join without them, give this node another data folder",
        path.display()
    )]
    LeftBehind { address: String, path: PathBuf },
    #[error(
        "cannot join: the voters have gone on from disks that were rolled back, and the store in {} may hold the only \
         copy of some results. To have those, stop every node, and start only those with the later disks. To join \
         without them, give this node another data folder",
        .0.display()
    )]
    Forked(PathBuf),
    #[error(
        "a restored folder starts a new cluster, but another node is in one or is starting one: stop the others, and \
         give them empty data folders"
    )]
    RestoredBesideCluster,
    #[error("a restored folder starts a new cluster, whose first node must vote: start it without --no-vote")]
    RestoredWithoutVote,
    #[error(
        "by the clocks, {} names a later restore than this folder's. Start that one's nodes. Or, to give it up with \
         all that it has saved, put its data folders away and remove \"replaces\" from every cluster file",
        .0.display()
    )]
    RestoredBeforeAnother(PathBuf),
    #[error(
        "this restored store is not used: {} no longer says that it \"replaces\" the old cluster, so that was gone back to. \
         To go on with this one, stop the old one, and delete {}",
        file.display(),
        note.display()
    )]
    RestoreGivenUp { file: PathBuf, note: PathBuf },
    #[error(transparent)]
    ClusterFile(#[from] hopstep_net::Error),
    #[error("{0}")]
    NotDone(String),
    #[error("the control group has no leader: a majority of its voters must be up")]
    NoLeader,
    #[error("cannot start the control thread: {0}")]
    Thread(std::io::Error),
}
