//! Where two values differ, for those whose summaries hide it. Of what has changed it shows only numbers.

use crate::show::written;
use crate::value::{Graph, Id, Kind, Value};
use crate::{MAX_DEPTH, MAX_STEPS};

const MOST_CHANGES: usize = 5;
const WIDTH: usize = 60;

struct Walk<'a> {
    old: &'a Graph<'a>,
    new: &'a Graph<'a>,
    steps: usize,
    found: Vec<String>,
}

/// `None` past a limit, as for a value that holds itself.
pub fn changes(old: &Graph, new: &Graph) -> Option<Vec<String>> {
    let mut walk = Walk { old, new, steps: 0, found: Vec::new() };
    let is_whole = walk.compare([old.root, new.root], "", false, 0).is_some();
    (is_whole || !walk.found.is_empty()).then_some(walk.found)
}

fn shown(graph: &Graph, id: Id) -> String {
    written(graph, WIDTH, |text| text.value(id))
}

fn number(graph: &Graph, id: Id) -> Option<String> {
    let is_number = match &graph[id] {
        Value::None | Value::Bool(_) | Value::Int(_) | Value::Float(_) => true,
        Value::Object(call) => graph.global(call.maker) == Some((b"decimal", b"Decimal")),
        _ => false,
    };
    is_number.then(|| shown(graph, id))
}

impl Walk<'_> {
    /// `is_state` says that a dict's keys are an object's attributes.
    fn compare(&mut self, [was, is]: [Id; 2], path: &str, is_state: bool, depth: usize) -> Option<()> {
        let (old, new) = (self.old, self.new);
        self.steps += 1;
        if self.steps > MAX_STEPS || depth > MAX_DEPTH {
            return None;
        }
        let place = if path.is_empty() { "the value" } else { path };
        if let Some((before, now)) = number(old, was).zip(number(new, is)) {
            return if before == now {
                Some(())
            } else {
                self.note(format!("{place} is {now}, and was {before}"))
            };
        }
        let is_same = match (&old[was], &new[is]) {
            (Value::Items(kind, before), Value::Items(its, now)) if kind == its => {
                return self.compare_items(*kind, [before, now], path, is_state, depth + 1);
            }
            (Value::Object(before), Value::Object(now))
                if before.state.is_some() == now.state.is_some()
                    && before.kwargs.is_some() == now.kwargs.is_some() =>
            {
                let parts = [(before.maker, now.maker), (before.args, now.args)].into_iter();
                for (was, is) in parts.chain(before.kwargs.zip(now.kwargs)).chain(before.state.zip(now.state))
                {
                    self.compare([was, is], path, true, depth + 1)?;
                }
                self.compare_items(Kind::List, [&before.setters, &now.setters], path, true, depth + 1)?;
                self.compare_items(Kind::List, [&before.appended, &now.appended], path, false, depth + 1)?;
                return self.compare_items(
                    Kind::Dict,
                    [&before.assigned, &now.assigned],
                    path,
                    false,
                    depth + 1,
                );
            }
            (Value::Global { .. }, Value::Global { .. }) => old.global(was) == new.global(is),
            (Value::Str(before), Value::Str(now))
            | (Value::Bytes(before), Value::Bytes(now))
            | (Value::ByteArray(before), Value::ByteArray(now))
            | (Value::BigInt(before), Value::BigInt(now)) => before == now,
            _ => false,
        };
        if is_same { Some(()) } else { self.note(format!("{place} differs")) }
    }

    fn compare_items(
        &mut self,
        kind: Kind,
        [before, now]: [&[Id]; 2],
        path: &str,
        is_state: bool,
        depth: usize,
    ) -> Option<()> {
        if before.len() != now.len() {
            return self
                .note(format!("{} has another size", if path.is_empty() { "the value" } else { path }));
        }
        for (index, (&was, &is)) in before.iter().zip(now).enumerate() {
            let key = (kind == Kind::Dict && index % 2 == 1).then(|| now[index - 1]);
            let (step, is_state) = match key.map(|key| shown(self.new, key)) {
                // As pydantic's models have their fields.
                Some(name) if is_state && name == "'__dict__'" => (String::new(), true),
                Some(name) if is_state => (format!(".{}", name.trim_matches('\'')), false),
                Some(key) => (format!("[{key}]"), false),
                None if is_state || !matches!(kind, Kind::List | Kind::Tuple) => (String::new(), is_state),
                None => (format!("[{index}]"), false),
            };
            self.compare([was, is], &format!("{path}{step}"), is_state, depth)?;
        }
        Some(())
    }

    /// `None` once there are enough.
    fn note(&mut self, change: String) -> Option<()> {
        if !self.found.contains(&change) {
            self.found.push(change);
        }
        (self.found.len() < MOST_CHANGES).then_some(())
    }
}
