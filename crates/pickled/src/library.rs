//! Objects of common libraries, whose pickles look nothing like the value that people know.

use crate::value::{Graph, Id, Kind, Object, Value};

/// The whole text for such an object.
pub fn shown(graph: &Graph, object: &Object) -> Option<String> {
    let (module, name) = graph.global(object.maker)?;
    let package = module.split(|letter| *letter == b'.').next()?;
    let args = graph.items(object.args, Kind::Tuple)?;
    let bytes = |id: &Id| if let Value::Bytes(bytes) = graph[*id] { Some(bytes) } else { None };
    Some(match (package, name) {
        (b"datetime", b"date" | b"datetime") => {
            let (&[high, low, month, day], time) = bytes(args.first()?)?.split_first_chunk()?;
            // The month's top bit is `fold`.
            let date = format!("{}, {}, {day}", u16::from_be_bytes([high, low]), month & 0x7f);
            match time {
                [hour, minute, second, ..] => format!("datetime({date}, {hour}, {minute}, {second})"),
                _ => format!("date({date})"),
            }
        }
        (b"numpy", b"scalar") => {
            let Value::Object(dtype) = &graph[*args.first()?] else { return None };
            let bytes = bytes(args.get(1)?)?;
            match graph.str(*graph.items(dtype.args, Kind::Tuple)?.first()?)? {
                b"f8" => format!("{:?}", f64::from_le_bytes(bytes.try_into().ok()?)),
                b"f4" => format!("{:?}", f32::from_le_bytes(bytes.try_into().ok()?)),
                b"i8" => i64::from_le_bytes(bytes.try_into().ok()?).to_string(),
                b"i4" => i32::from_le_bytes(bytes.try_into().ok()?).to_string(),
                b"b1" => (if bytes == [0] { "False" } else { "True" }).into(),
                _ => "<numpy scalar>".into(),
            }
        }
        (b"numpy", b"_reconstruct") => "<array>".into(),
        (b"pandas" | b"polars", b"DataFrame") => "<DataFrame>".into(),
        (b"pandas" | b"polars", b"Series") => "<Series>".into(),
        (b"pandas", b"_unpickle_timestamp") => "<Timestamp>".into(),
        (b"pyarrow", b"_reconstruct_table") => "<Table>".into(),
        (b"cloudpickle", b"_make_function") => "<function>".into(),
        _ => return None,
    })
}

/// An object's fields, as names and values in turn, from its state.
pub fn fields<'a>(graph: &'a Graph, state: Id) -> Option<&'a [Id]> {
    let fields = match graph.items(state, Kind::Tuple) {
        Some(&[_, slots]) => graph.items(slots, Kind::Dict),
        _ => graph.items(state, Kind::Dict),
    }?;
    // A pydantic model has them one level down, beside its bookkeeping.
    let inner = fields.as_chunks().0.iter().find(|[name, _]| graph.str(*name) == Some(b"__dict__"));
    inner.and_then(|[_, inner]| graph.items(*inner, Kind::Dict)).or(Some(fields))
}
