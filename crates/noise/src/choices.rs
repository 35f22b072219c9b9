//! Makes a value of any message type out of any bytes, so a new message is covered as soon as it exists.
//!
//! Ids come from small pools and numbers are mostly small, or no two messages would be about the same thing.

use hopstep_protocol::{TaskId, wire};
use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Expected, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

use crate::PEERS;

type Result<T> = std::result::Result<T, Error>;

const TEXTS: [&str; 4] = ["", "n2", "price", "é\u{1b}{"];

/// The values that `bytes` stand for. Those that a type itself refuses are left out.
pub fn values<T: DeserializeOwned>(bytes: &[u8]) -> impl Iterator<Item = T> {
    let mut choices = Choices(bytes.iter());
    std::iter::from_fn(move || (choices.0.len() > 0).then(|| T::deserialize(&mut choices).ok())).flatten()
}

struct Choices<'b>(std::slice::Iter<'b, u8>);

impl Choices<'_> {
    fn below(&mut self, limit: usize) -> usize {
        usize::from(self.0.next().copied().unwrap_or(0)) % limit
    }

    fn number(&mut self, most: u64) -> u64 {
        match self.below(256) as u64 {
            choice @ ..240 => choice % 4,
            choice @ ..250 => choice - 236,
            choice => most >> (255 - choice),
        }
    }

    fn length(&mut self) -> usize {
        [0, 0, 1, 1, 2][self.below(5)]
    }

    /// The choices that spell an id, if `name` is a type of id.
    fn id(&mut self, name: &str) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        match name {
            "PeerId" => wire::encode(&PEERS[self.below(PEERS.len())], &mut bytes),
            "TaskId" => {
                let (origin, serial) = (PEERS[[0, 0, 1, 3][self.below(4)]].0, self.below(3) as u64);
                wire::encode(&TaskId { origin, serial }, &mut bytes);
            }
            "BlobId" => bytes = vec![self.below(2) as u8; 16],
            "Ticket" => bytes.push([1, 2, 3, 240, 241, 242, 243][self.below(7)]),
            _ => return None,
        }
        Some(bytes)
    }
}

macro_rules! methods {
    ($($method:ident($($argument:ident: $type:ty),*) |$choices:ident, $visitor:ident| $body:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* $visitor: V) -> Result<V::Value> {
            let $choices = self;
            $body
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for &mut Choices<'_> {
    type Error = Error;

    methods! {
        // An error would quietly leave out every message that holds such a field.
        deserialize_any() |_it, visitor| panic!("no choices stand for {}", &visitor as &dyn Expected);
        deserialize_bool() |it, visitor| visitor.visit_bool(it.below(2) == 1);
        deserialize_u8() |it, visitor| visitor.visit_u8(it.below(256) as u8);
        deserialize_u16() |it, visitor| visitor.visit_u64(it.number(u16::MAX.into()));
        deserialize_u32() |it, visitor| visitor.visit_u64(it.number(u32::MAX.into()));
        deserialize_u64() |it, visitor| visitor.visit_u64(it.number(u64::MAX));
        deserialize_i32() |it, visitor| {
            let size = it.number(i32::MAX as u64) as i32;
            visitor.visit_i32(if it.below(2) == 0 { size } else { !size })
        };
        deserialize_i64() |it, visitor| {
            let size = it.number(i64::MAX as u64) as i64;
            visitor.visit_i64(if it.below(2) == 0 { size } else { !size })
        };
        deserialize_f64() |it, visitor| visitor.visit_f64(f64::from_le_bytes([(); 8].map(|()| it.below(256) as u8)));
        deserialize_string() |it, visitor| visitor.visit_str(TEXTS[it.below(TEXTS.len())]);
        deserialize_str() |it, visitor| it.deserialize_string(visitor);
        deserialize_f32() |it, visitor| it.deserialize_f64(visitor);
        deserialize_unit() |_it, visitor| visitor.visit_unit();
        deserialize_bytes() |it, visitor| visitor.visit_borrowed_bytes(TEXTS[it.below(TEXTS.len())].as_bytes());
        deserialize_byte_buf() |it, visitor| it.deserialize_bytes(visitor);
        deserialize_option() |it, visitor| match it.below(2) {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(it),
        };
        deserialize_seq() |it, visitor| {
            let length = it.length();
            it.deserialize_tuple(length, visitor)
        };
        deserialize_map() |it, visitor| {
            let length = it.length();
            visitor.visit_map(Counted(it, length))
        };
        deserialize_tuple(length: usize) |it, visitor| visitor.visit_seq(Counted(it, length));
        deserialize_newtype_struct(name: &'static str) |it, visitor| match it.id(name) {
            Some(id) => visitor.visit_newtype_struct(&mut Choices(id.iter())),
            None => visitor.visit_newtype_struct(it),
        };
        deserialize_struct(name: &'static str, fields: Names) |it, visitor| match it.id(name) {
            Some(id) => Choices(id.iter()).deserialize_tuple(fields.len(), visitor),
            None => it.deserialize_tuple(fields.len(), visitor),
        };
        deserialize_enum(_name: &'static str, variants: Names) |it, visitor| {
            visitor.visit_enum(Counted(it, variants.len()))
        };
    }

    serde::forward_to_deserialize_any! {
        i8 i16 char unit_struct tuple_struct identifier ignored_any
    }
}

/// So many items, or one of so many variants.
struct Counted<'c, 'b>(&'c mut Choices<'b>, usize);

impl<'de> SeqAccess<'de> for Counted<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Counted<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.0)
    }
}

impl<'de, 'c, 'b> EnumAccess<'de> for Counted<'c, 'b> {
    type Error = Error;
    type Variant = &'c mut Choices<'b>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant)> {
        Ok((seed.deserialize((self.0.below(self.1) as u32).into_deserializer())?, self.0))
    }
}

impl<'de> VariantAccess<'de> for &mut Choices<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    methods! {
        tuple_variant(length: usize) |it, visitor| it.deserialize_tuple(length, visitor);
        struct_variant(fields: Names) |it, visitor| it.deserialize_tuple(fields.len(), visitor);
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::peer::Run;

    #[test]
    fn there_are_marked_tasks_among_the_values() {
        let bytes: Vec<_> =
            (0..20_000u32).map(|n| (n.wrapping_mul(n).wrapping_mul(2_654_435_761) >> 24) as u8).collect();
        assert!(super::values::<Run>(&bytes).filter(|run| run.marker.is_some()).count() > 10);
    }
}
