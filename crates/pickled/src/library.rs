//! The types whose contents may be shown, as their own `repr` hides nothing.

use num_bigint::{BigInt, BigUint};

use crate::value::{Graph, Id, Kind, Object, Value};

/// A date or a time: its text up to the zone, and that.
pub fn moment(graph: &Graph, object: &Object) -> Option<(String, Option<Id>)> {
    let args = graph.items(object.args, Kind::Tuple)?;
    let Value::Bytes(bytes) = graph[*args.first()?] else { return None };
    // The top bit of a datetime's month, and of a time's hour, is `fold`.
    let date = |[high, low, month, day]: [u8; 4]| {
        format!("{}, {}, {day}", u16::from_be_bytes([high, low]), month & 0x7f)
    };
    let time =
        |[hour, minute, second, high, middle, low]: [u8; 6]| match u32::from_be_bytes([0, high, middle, low])
        {
            0 => format!("{}, {minute}, {second}", hour & 0x7f),
            micros => format!("{}, {minute}, {second}, {micros}", hour & 0x7f),
        };
    let text = match maker_of(graph, object)? {
        (b"datetime", b"date") => format!("date({}", date(*bytes.first_chunk()?)),
        (b"datetime", b"time") => format!("time({}", time(*bytes.first_chunk()?)),
        (b"datetime", b"datetime") => {
            format!("datetime({}, {}", date(*bytes.first_chunk()?), time(*bytes.last_chunk()?))
        }
        _ => return None,
    };
    Some((text, args.get(1).copied()))
}

/// The whole text for such an object.
pub fn shown(graph: &Graph, object: &Object) -> Option<String> {
    let args = graph.items(object.args, Kind::Tuple)?;
    let bytes = |id: &Id| if let Value::Bytes(bytes) = graph[*id] { Some(bytes) } else { None };
    Some(match maker_of(graph, object)? {
        (b"uuid", b"UUID") => {
            let number = match graph[*graph.items(object.state?, Kind::Dict)?.get(1)?] {
                Value::Int(number) => number.cast_unsigned(),
                Value::BigInt(bytes) => u128::from_le_bytes(*bytes.first_chunk()?),
                _ => return None,
            };
            let hex = format!("{number:032x}");
            format!("UUID('{}')", [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"))
        }
        (b"numpy", b"scalar") => {
            let Value::Object(dtype) = &graph[*args.first()?] else { return None };
            let bytes = bytes(args.get(1)?)?;
            match graph.str(*graph.items(dtype.args, Kind::Tuple)?.first()?)? {
                b"f8" => format!("{:?}", f64::from_le_bytes(bytes.try_into().ok()?)),
                b"f4" => format!("{:?}", f32::from_le_bytes(bytes.try_into().ok()?)),
                [b'i', _] if bytes.len() <= 8 => BigInt::from_signed_bytes_le(bytes).to_string(),
                [b'u', _] if bytes.len() <= 8 => BigUint::from_bytes_le(bytes).to_string(),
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

/// The top-level package and the name of what is called to rebuild an object.
pub fn maker_of<'a>(graph: &Graph<'a>, object: &Object) -> Option<(&'a [u8], &'a [u8])> {
    let (module, name) = graph.global(object.maker)?;
    Some((module.split(|letter| *letter == b'.').next()?, name))
}

/// Whether it is exactly one of the standard types whose pickles read like their reprs.
pub fn is_plain(graph: &Graph, object: &Object) -> bool {
    matches!(
        maker_of(graph, object),
        Some(
            (b"builtins", b"complex" | b"range" | b"slice")
                | (b"collections", b"Counter" | b"OrderedDict" | b"defaultdict" | b"deque")
                | (b"datetime", b"timedelta" | b"timezone")
                | (b"decimal", b"Decimal")
                | (b"fractions", b"Fraction")
                | (b"pathlib", b"PosixPath" | b"PurePosixPath" | b"PureWindowsPath")
                | (b"types", b"SimpleNamespace")
        )
    )
}

/// An object's class, or else the function that rebuilds it.
pub fn class_of(graph: &Graph, object: &Object) -> Id {
    match (maker_of(graph, object), graph.items(object.args, Kind::Tuple)) {
        (
            Some((b"copyreg", b"_reconstructor") | (b"builtins", b"getattr") | (b"hopstep", b"assemble")),
            Some([class, ..]),
        ) if name_of(graph, *class).is_some() => *class,
        _ => object.maker,
    }
}

/// Of a class or a function. A script's own classes travel as calls that hold the name.
pub fn name_of<'a>(graph: &Graph<'a>, id: Id) -> Option<&'a [u8]> {
    let Value::Object(call) = &graph[id] else { return Some(graph.global(id)?.1) };
    match graph.global(call.maker)? {
        (b"hopstep._pickles._classes" | b"hopstep._classes", b"_find")
        | (b"cloudpickle.cloudpickle", b"_make_skeleton_class" | b"_make_skeleton_enum") => {
            graph.str(*graph.items(call.args, Kind::Tuple)?.get(1)?)
        }
        _ => None,
    }
}
