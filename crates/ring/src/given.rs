//! The variables under which a fork server is to import. It must not start with them, as Python reads some then.

use hopstep_protocol::{Variables, wire};

pub const GIVEN_VARIABLE: &str = "HOPSTEP_IMPORT_UNDER";

pub fn encode_given(variables: &Variables) -> String {
    hex::encode(wire::encode_one(variables))
}

pub fn decode_given(text: &str) -> Variables {
    hex::decode(text).ok().and_then(|bytes| wire::decode_one(&bytes).ok()).unwrap_or_default()
}
