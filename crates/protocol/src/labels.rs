//! Labels: text that goes with a call, and with all that it launches (journal/2680).

use std::collections::BTreeMap;
use std::fmt;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, SmolStrBuilder};

use crate::{JobId, Spec, TaskId, printable};

pub const MAX_LABELS: usize = 8;
/// Of all keys and values together, in UTF-8.
pub const MAX_LABEL_BYTES: usize = 1024;

/// In the order of their keys. Each key and value follows a character whose number is its length, so a short label
/// takes no memory of its own, and a longer one is shared. Any text may hold control codes.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "SmolStr")]
pub struct Labels(SmolStr);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLabels {
    #[error("a call has at most {MAX_LABELS} labels, with the inherited ones, and this would have {0}")]
    TooMany(usize),
    #[error(
        "a call's labels take at most {MAX_LABEL_BYTES} bytes, with the inherited ones, and these would take {0}"
    )]
    TooLong(usize),
    #[error("a label's key cannot be empty")]
    NoKey,
}

impl Labels {
    pub const NONE: Self = Self(SmolStr::new_inline(""));

    /// Of two with one key, the later counts.
    pub fn new<'a>(pairs: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Self, BadLabels> {
        let mut pairs: smallvec::SmallVec<[_; 2 * MAX_LABELS]> = pairs.into_iter().collect();
        pairs.reverse();
        pairs.sort_by_key(|(key, _)| *key);
        pairs.dedup_by_key(|(key, _)| *key);
        match (pairs.len(), pairs.iter().map(|(key, value)| key.len() + value.len()).sum()) {
            (count, _) if count > MAX_LABELS => return Err(BadLabels::TooMany(count)),
            (_, bytes) if bytes > MAX_LABEL_BYTES => return Err(BadLabels::TooLong(bytes)),
            _ if pairs.iter().any(|(key, _)| key.is_empty()) => return Err(BadLabels::NoKey),
            _ => {}
        }
        let mut packed = SmolStrBuilder::new();
        for text in pairs.into_iter().flat_map(<[_; 2]>::from) {
            packed.push(char::from_u32(text.len() as u32).expect("it is within the limit"));
            packed.push_str(text);
        }
        Ok(Self(packed.finish()))
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The memory that it takes, beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        if self.0.is_heap_allocated() { self.0.len() } else { 0 }
    }

    /// Any text is some labels, so what a peer sends needs no check but that of its length.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        let mut rest = self.0.as_str();
        let mut next = move || {
            let mut letters = rest.chars();
            let (length, text) = (letters.next()? as usize, letters.as_str());
            let found;
            (found, rest) = text.split_at_checked(length)?;
            Some(found)
        };
        std::iter::from_fn(move || next().zip(next())).take(MAX_LABELS)
    }

    /// These, with a child's own on top.
    pub fn with(&self, own: &Self) -> Result<Self, BadLabels> {
        if own.is_empty() { Ok(self.clone()) } else { Self::new(self.iter().chain(own.iter())) }
    }

    /// A Bloom filter of its values, by which a search passes over most records without reading them.
    pub fn sketch(&self) -> u32 {
        self.iter().fold(0, |all, (_, value)| all | sketch_of(value))
    }

    /// As JSON and the store hold them.
    pub fn to_map(&self) -> BTreeMap<String, String> {
        self.iter().map(|(key, value)| (key.into(), value.into())).collect()
    }
}

/// The same for a value and for a term that names it.
fn sketch_of(text: &str) -> u32 {
    let hash = FxBuildHasher.hash_one(text.rsplit('=').next()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    [59, 54, 49].into_iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 31))
}

impl TryFrom<SmolStr> for Labels {
    type Error = BadLabels;

    fn try_from(packed: SmolStr) -> Result<Self, BadLabels> {
        // A length takes up to two bytes.
        match packed.len() {
            bytes if bytes > MAX_LABEL_BYTES + 4 * MAX_LABELS => Err(BadLabels::TooLong(bytes)),
            _ => Ok(Self(packed)),
        }
    }
}

/// `order=O-17 note="two words"`, on one line and safe for a terminal. No text can pass for a second label.
impl fmt::Display for Labels {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let word = |text: &str| {
            let is_special = |it: char| it.is_whitespace() || "=\"\\".contains(it);
            let is_bare = !text.is_empty() && !text.contains(is_special) && printable(text) == text;
            if is_bare { text.to_owned() } else { format!("{text:?}") }
        };
        let pairs = self.iter().map(|(key, value)| format!("{}={}", word(key), word(value)));
        f.write_str(&Vec::from_iter(pairs).join(" "))
    }
}

impl fmt::Debug for Labels {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

/// Which work a listing is to keep. All of its terms must hold, so the default keeps everything.
///
/// A term is `KEY=VALUE`, or else a word: a label's whole value, or the start of an id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct Filter(Vec<String>);

impl Filter {
    /// Each term is tested against each row, on a node's own thread.
    const MAX_TERMS: usize = 2 * MAX_LABELS;

    /// The argument of `--label`.
    pub fn label(term: &str) -> Result<String, &'static str> {
        if term.contains('=') { Ok(term.into()) } else { Err("a label is KEY=VALUE, such as order=O-17") }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn keeps(&self, job: JobId, labels: &Labels) -> bool {
        self.keeps_task(job, job.0, labels)
    }

    /// A test of a job, a task and its `Labels::sketch`. It is true of all that passes, and of little else.
    pub fn sieve(&self) -> impl Fn(JobId, TaskId, u32) -> bool {
        let terms = Vec::from_iter(self.0.iter().map(|term| (term, sketch_of(term))));
        move |job, task, sketch| {
            terms
                .iter()
                .all(|(term, bits)| sketch & bits == *bits || begins_id(term, job.0) || begins_id(term, task))
        }
    }

    pub fn keeps_spec(&self, spec: &Spec) -> bool {
        self.keeps_task(spec.job, spec.call.task, spec.call.options.labels())
    }

    pub fn keeps_task(&self, job: JobId, task: TaskId, labels: &Labels) -> bool {
        // A key may have a `=` of its own, so a term is not split.
        let names = |term: &str, (key, value): (&str, &str)| match term.strip_prefix(key) {
            Some(rest) if rest.strip_prefix('=') == Some(value) => true,
            _ => term == value && !term.contains('='),
        };
        self.0.iter().all(|term| {
            labels.iter().any(|label| names(term, label)) || begins_id(term, job.0) || begins_id(term, task)
        })
    }
}

/// It makes no text of an id that cannot match, as a node may have a million to test.
fn begins_id(term: &str, id: TaskId) -> bool {
    let origin = term.get(..term.len().min(16)).filter(|it| it.bytes().all(|it| it.is_ascii_hexdigit()));
    let Some((digits, Ok(number))) = origin.map(|it| (it.len(), u64::from_str_radix(it, 16))) else {
        return false;
    };
    id.origin >> (64 - 4 * digits) == number && (term.len() <= 16 || id.to_string().starts_with(term))
}

impl TryFrom<Vec<String>> for Filter {
    type Error = TooManyTerms;

    fn try_from(terms: Vec<String>) -> Result<Self, TooManyTerms> {
        if terms.len() <= Self::MAX_TERMS { Ok(Self(terms)) } else { Err(TooManyTerms) }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a search takes at most {} labels", Filter::MAX_TERMS)]
pub struct TooManyTerms;

impl fmt::Display for Filter {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&printable(&self.0.join(" and ")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode_one, encode_one};

    #[test]
    fn any_text_comes_back_and_a_childs_own_go_on_top() {
        let long = "é".repeat(300);
        let above = Labels::new([("b", "\0\u{1}"), ("a=", &long), ("c", "")]).unwrap();
        let below = above.with(&Labels::new([("b", "2"), ("0", "📦")]).unwrap()).unwrap();
        assert!(below.iter().eq([("0", "📦"), ("a=", &*long), ("b", "2"), ("c", "")]));
        assert_eq!(decode_one::<Labels>(&encode_one(&above)).unwrap(), above);
    }

    #[test]
    fn the_limits_count_what_is_inherited_and_not_what_is_replaced() {
        let value = "x".repeat(127);
        let full = Labels::new(["a", "b", "c", "d", "e", "f", "g", "h"].map(|key| (key, &*value))).unwrap();
        assert_eq!(decode_one::<Labels>(&encode_one(&full)).unwrap(), full);
        let with = |key, value| full.with(&Labels::new([(key, value)]).unwrap());
        assert!(with("a", &value).is_ok());
        assert_eq!(with("i", ""), Err(BadLabels::TooMany(9)));
        assert_eq!(with("a", &"x".repeat(128)), Err(BadLabels::TooLong(1025)));
        assert!(decode_one::<Labels>(&encode_one(&"x".repeat(2000))).is_err());
    }

    #[test]
    fn shown_labels_forge_nothing() {
        let labels = Labels::new([("a", "1 b=2\n\x1b[2J\u{202e}"), ("é", "O-17"), ("z", "")]).unwrap();
        assert_eq!(labels.to_string(), r#"a="1 b=2\n\u{1b}[2J\u{202e}" z="" é=O-17"#);
    }

    #[test]
    fn a_filter_takes_whole_labels_values_and_the_start_of_an_id() {
        let labels = Labels::new([("order", "O-17"), ("a=b", "c=d")]).unwrap();
        let job: JobId = "0a12131415161718-2f".parse().unwrap();
        let keeps = |terms: &[&str]| {
            let filter = Filter(terms.iter().map(|&it| it.into()).collect());
            filter.sieve()(job, job.0, labels.sketch()) && filter.keeps(job, &labels)
        };
        let (sought, other) = (Filter(vec!["order=O-17".into()]), |it| format!("O-{it}"));
        let sketches = (0..10_000).map(|it| Labels::new([("order", &*other(it))]).unwrap().sketch());
        assert!(sketches.filter(|it| sought.sieve()(job, job.0, *it)).count() < 50);
        assert!(keeps(&[]) && keeps(&["order=O-17", "a=b=c=d", "O-17", "0a1", "0a12131415161718-2"]));
        for other in ["order=O-1", "order=O-177", "c=d", "O-1", "order", "a1", "+a", "", "0a12131415161718-3"]
        {
            assert!(!keeps(&["order=O-17", other]), "{other}");
        }
    }
}
