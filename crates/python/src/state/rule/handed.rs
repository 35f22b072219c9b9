//! What may become of an object of the program's that the client hands to a library. This only ever raises.

use super::steps::{Code, How, Name, Step, Verb, is_one_of};
use super::things::{GIVEN, Id, UNKNOWN, Value};
use super::walk::Walk;
use crate::state::shape::Shape;

impl Walk<'_, '_> {
    /// In code that only the client runs.
    fn clients_step(&self) -> Option<(&Code, &Step)> {
        let code = &*self.function()?.code;
        (!self.task?.runs(code.id())).then(|| (code, &code.steps[self.at.step]))
    }

    /// The library may hand it on, and may set those of its attributes whose names it has been given.
    pub fn hand_over(&mut self, id: Id) {
        if self.things.shape(id) != Some(Shape::Record)
            || self.clients_step().is_none()
            || self.things.is_box(id)
        {
            return;
        }
        self.has_grown |= self.facts.handed.insert(id);
        for name in self.names_told().unwrap_or_default() {
            if self.things.attribute(id, name).is_some() {
                self.write((id, Some(name)), How::Assigns, &(Value::from(GIVEN) | UNKNOWN), &Value::NOTHING);
            }
        }
    }

    /// By this code's earlier calls, to the object whose method this step calls. `--dry-run` names `dry_run`.
    fn names_told(&self) -> Option<Vec<Name>> {
        let (py, (code, step)) = (self.py, self.clients_step()?);
        let receiver = |call: &Step| {
            let method = code.input(call, 0).find(|it| matches!(it.verb, Verb::Attribute(_)))?;
            Some(code.formula(py, &method.inputs[0], 4))
        };
        let ours = receiver(step)?;
        let calls = code.steps[..self.at.step].iter().filter(|it| matches!(it.verb, Verb::Call(_)));
        let given =
            calls.filter(|it| receiver(it).as_ref() == Some(&ours)).flat_map(|it| it.inputs.iter().flatten());
        let texts = given.filter_map(|it| code.steps[*it].text(py)).filter(|it| !it.contains(' '));
        Some(texts.map(|it| Name::new(py, &it.trim_start_matches('-').replace('-', "_"))).collect())
    }

    /// An unknown object may be any that has been handed over, and has that attribute.
    pub fn assign_unknown(&mut self, name: Name, how: How, value: &Value) {
        let Some((code, step)) = self.clients_step() else { return };
        let is_receiver =
            |it: &Step| matches!(it.verb, Verb::Parameter(0) if is_one_of(&code.parameters[0], "self cls"));
        if code.input(step, 1).flat_map(|it| code.input(it, 0)).any(is_receiver) {
            return;
        }
        for id in self.facts.handed.clone() {
            if self.things.attribute(id, name).is_some() {
                self.write((id, Some(name)), how, value, &Value::NOTHING);
            }
        }
        value.known().for_each(|it| self.hand_over(it));
    }
}
