//! The forms in which the store, its backups and pickled functions hold this crate's types. Only ids have none.
//!
//! A message may change in any release, and these bytes may not: `control/src/store/tests/pinned.rs` has them. A new field
//! or variant of a live type does not compile until it is given a place here. Add a variant at the end of its enum.
//! A struct cannot grow, so a field needs a new variant, as in `options`, or a row of its own.

mod member;
mod options;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smol_str::SmolStr;

pub use self::member::{Member, PlainMember};
pub use self::options::Options;
use crate::{self as live, BlobId, JobId, ObjectId, PeerId, TaskId, Ticket, saved, survey};

pub trait Stored {
    type Form: Serialize + DeserializeOwned;

    /// Large values are shared, and not copied.
    fn store(&self) -> Self::Form;
    fn load(form: Self::Form) -> Self;
}

/// For `#[serde(with = "stored")]`.
pub fn serialize<S: Serializer>(value: &impl Stored, to: S) -> Result<S::Ok, S::Error> {
    value.store().serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>, T: Stored>(from: D) -> Result<T, D::Error> {
    T::Form::deserialize(from).map(T::load)
}

/// Defines a form that has the same fields or variants as its live type.
macro_rules! form {
    (struct $name:ident of $live:ty { $($field:ident: $type:ty),* $(,)? }) => {
        #[derive(Serialize, Deserialize)]
        pub struct $name { $($field: $type),* }

        impl Stored for $live {
            type Form = $name;

            fn store(&self) -> $name {
                $name { $($field: self.$field.store()),* }
            }

            fn load(form: $name) -> Self {
                Self { $($field: Stored::load(form.$field)),* }
            }
        }
    };
    (enum $name:ident of $live:ty {
        $($variant:ident $(($($part:ident: $kind:ty),*))? $({ $($field:ident: $type:ty),* })?),* $(,)?
    }) => {
        #[derive(Serialize, Deserialize)]
        pub enum $name { $($variant $(($($kind),*))? $({ $($field: $type),* })?),* }

        impl Stored for $live {
            type Form = $name;

            fn store(&self) -> $name {
                match self {$(
                    Self::$variant $(($($part),*))? $({ $($field),* })? =>
                        $name::$variant $(($($part.store()),*))? $({ $($field: $field.store()),* })?,
                )*}
            }

            fn load(form: $name) -> Self {
                match form {$(
                    $name::$variant $(($($part),*))? $({ $($field),* })? =>
                        Self::$variant $(($(Stored::load($part)),*))? $({ $($field: Stored::load($field)),* })?,
                )*}
            }
        }
    };
}
use form;

form!(struct CancelOrder of survey::CancelOrder { id: u64, target: Target, asker: Identity, given_ms: u64 });
form!(enum Target of survey::Target { Job(job: JobId), AllOf(whose: Whose) });
form!(enum Whose of survey::Whose { Client(client: PeerId), User(user: SmolStr) });
form!(struct Identity of live::Identity { user: String, role: Role });
form!(enum Role of live::Role { Engineer, Oncall, Operator, Node });

form!(struct Payload of live::Payload { bytes: Bytes, refs: Vec<ObjectId> });

form!(enum Outcome of live::Outcome { Value(value: Payload), Raised(error: Payload), Failed(how: Failure, why: String) });

form!(enum Failure of live::Failure {
    Crashed,
    TimedOut,
    Cancelled,
    // Releases up to 0.3.0 stored `Lost` as this too.
    Missing,
    Refused,
    OutOfMemory,
    Lost,
    Forbidden,
    Late,
    ActorDied,
    ActorUnavailable,
});

form!(struct Blob of live::Blob { id: BlobId, functions: Vec<String>, bytes: Bytes });

form!(struct Function of live::Function { group: BlobId, index: u32 });

form!(struct Call of live::Call {
    task: TaskId,
    code: BlobId,
    function: Function,
    args: Payload,
    deps: Vec<ObjectId>,
    options: Options,
});

#[derive(Serialize, Deserialize)]
pub struct SavedJob {
    call: Call,
    user: String,
    blobs: Vec<Blob>,
    objects: Vec<(ObjectId, Outcome)>,
    marker: Option<Bytes>,
}

/// Its naming is in the request that saves it, and then in its listing's row.
impl Stored for saved::SavedJob {
    type Form = SavedJob;

    fn store(&self) -> SavedJob {
        let Self { call, user, blobs, objects, marker, naming: _ } = self;
        let (user, marker) = (user.clone(), marker.clone());
        SavedJob { call: call.store(), user, blobs: blobs.store(), objects: objects.store(), marker }
    }

    fn load(SavedJob { call, user, blobs, objects, marker }: SavedJob) -> Self {
        let (call, blobs, objects) = (Stored::load(call), Stored::load(blobs), Stored::load(objects));
        Self { call, user, blobs, objects, marker, naming: Default::default() }
    }
}

form!(struct Naming of saved::Naming { key: Option<String>, retry_of: Option<JobId> });
form!(enum Subject of saved::Subject { Job(job: JobId), Call(job: JobId), Key(first: JobId, user: String) });

form!(struct SavedResult of saved::SavedResult { outcome: Outcome, objects: Vec<(ObjectId, Outcome)> });

form!(enum Lapse of live::Lapse { Expired(session: PeerId), Released { session: PeerId, peer: PeerId } });

macro_rules! own_form {
    ($($type:ty),*) => {$(
        impl Stored for $type {
            type Form = Self;

            fn store(&self) -> Self {
                self.clone()
            }

            fn load(form: Self) -> Self {
                form
            }
        }
    )*};
}

own_form!(bool, u32, u64, String, SmolStr, Bytes, BTreeMap<String, String>);
own_form!(PeerId, TaskId, ObjectId, JobId, BlobId, Ticket);

impl<T: Stored> Stored for Vec<T> {
    type Form = Vec<T::Form>;

    fn store(&self) -> Self::Form {
        self.iter().map(T::store).collect()
    }

    fn load(form: Self::Form) -> Self {
        form.into_iter().map(T::load).collect()
    }
}

impl<T: Stored> Stored for Option<T> {
    type Form = Option<T::Form>;

    fn store(&self) -> Self::Form {
        self.as_ref().map(T::store)
    }

    fn load(form: Self::Form) -> Self {
        form.map(T::load)
    }
}

impl<A: Stored, B: Stored> Stored for (A, B) {
    type Form = (A::Form, B::Form);

    fn store(&self) -> Self::Form {
        (self.0.store(), self.1.store())
    }

    fn load((a, b): Self::Form) -> Self {
        (A::load(a), B::load(b))
    }
}
