//! The engineer's own names: what an `import` or an assignment at the prompt has set, as pickles.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopstep_protocol::debug::{Input, Outcome};
use hopstep_protocol::limits::MAX_PICKLE_BYTES;

/// The file name of code that was typed there.
const PROMPT: &str = "<prompt>";

/// A pickle has each short text after its length.
fn has_text(pickle: &[u8], text: &str) -> bool {
    let wanted = [&[text.len() as u8], text.as_bytes()].concat();
    pickle.windows(wanted.len()).any(|it| it[0] == wanted[0] && it == wanted)
}

#[derive(Default)]
pub(crate) struct Scratch(BTreeMap<String, Bytes>);

impl Scratch {
    /// The text, with the names that it mentions, and those that their functions do.
    pub fn input(&self, text: &str) -> Input {
        let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        let mut unread = Vec::from_iter(words.filter_map(|word| self.0.get_key_value(word)));
        let mut mentioned = BTreeMap::new();
        while let Some((name, pickle)) = unread.pop() {
            if mentioned.insert(name, pickle).is_none() && has_text(pickle, PROMPT) {
                unread.extend(self.0.iter().filter(|(other, _)| has_text(pickle, other)));
            }
        }
        let scratch = mentioned.into_iter().map(|(name, pickle)| (name.clone(), pickle.clone())).collect();
        Input { text: text.to_owned(), scratch }
    }

    /// All of them must fit in one message. The outcome's `printed` tells of any that does not.
    pub fn update(&mut self, outcome: &mut Outcome) {
        let mut bytes: usize = self.0.values().map(|pickle| pickle.len()).sum();
        for (name, pickle) in outcome.scratch.drain(..) {
            bytes -= self.0.remove(&name).map_or(0, |old| old.len());
            match pickle {
                Some(pickle) if bytes + pickle.len() <= MAX_PICKLE_BYTES => {
                    bytes += pickle.len();
                    self.0.insert(name, pickle);
                }
                Some(_) => {
                    let limit = MAX_PICKLE_BYTES >> 20;
                    outcome.printed +=
                        &format!("({name} is not kept: your names would pass {limit} MiB in all)\n");
                }
                None => {}
            }
        }
    }
}
