//! A member, as the fields of formats 1 to 3 and a list that can grow.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::Stored;
use crate::{self as live, PeerId};

/// All that formats 1 to 3 knew of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlainMember {
    name: String,
    peer: PeerId,
    incarnation: u64,
    address: String,
    slots: u32,
    pid: u32,
    data_dir: String,
    up: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Member(pub PlainMember, Vec<Field>);

/// One that is not listed has its default.
#[derive(Serialize, Deserialize)]
enum Field {
    Left(bool),
    Number(u64),
    Zone(SmolStr),
    Version(SmolStr),
    SlotsBeforeDrain(u32),
    HasDrained,
    /// From format 7, as are the next three.
    Memory(u64),
    FormerSize(u32, u64, u64),
    RetiredAt(u64),
    MayRunOn,
    /// From format 8.
    Resource(String, u64),
    IsUnfenced,
    /// From format 9, as are the next two.
    NeverVotes,
    PromotedAt(u64),
    Flaps(u32),
}

impl From<PlainMember> for live::Member {
    fn from(PlainMember { name, peer, incarnation, address, slots, pid, data_dir, up }: PlainMember) -> Self {
        Self { name, peer, incarnation, address, slots, pid, data_dir, up, ..Self::default() }
    }
}

impl Stored for live::Member {
    type Form = Member;

    fn store(&self) -> Member {
        let Self {
            name,
            peer,
            incarnation,
            address,
            slots,
            slots_before_drain,
            memory,
            former_size,
            pid,
            data_dir,
            up,
            left,
            may_run_on,
            has_drained,
            retired_at,
            number,
            zone,
            version,
            resources,
            is_unfenced,
            never_votes,
            promoted_at,
            flaps,
        } = self.clone();
        let mut fields =
            vec![Field::Left(left), Field::Number(number), Field::Zone(zone), Field::Version(version)];
        fields.extend((slots_before_drain > 0).then_some(Field::SlotsBeforeDrain(slots_before_drain)));
        fields.extend(has_drained.then_some(Field::HasDrained));
        fields.extend((memory > 0).then_some(Field::Memory(memory)));
        fields.extend(former_size.map(|it| Field::FormerSize(it.slots, it.memory, it.until)));
        fields.extend(retired_at.map(Field::RetiredAt));
        fields.extend(may_run_on.then_some(Field::MayRunOn));
        fields.extend(resources.into_iter().map(|(name, amount)| Field::Resource(name, amount)));
        fields.extend(is_unfenced.then_some(Field::IsUnfenced));
        fields.extend(never_votes.then_some(Field::NeverVotes));
        fields.extend(promoted_at.map(Field::PromotedAt));
        fields.extend((flaps > 0).then_some(Field::Flaps(flaps)));
        Member(PlainMember { name, peer, incarnation, address, slots, pid, data_dir, up }, fields)
    }

    fn load(Member(plain, fields): Member) -> Self {
        let mut member = Self::from(plain);
        for field in fields {
            match field {
                Field::Left(left) => member.left = left,
                Field::Number(number) => member.number = number,
                Field::Zone(zone) => member.zone = zone,
                Field::Version(version) => member.version = version,
                Field::SlotsBeforeDrain(slots) => member.slots_before_drain = slots,
                Field::MayRunOn => member.may_run_on = true,
                Field::IsUnfenced => member.is_unfenced = true,
                Field::NeverVotes => member.never_votes = true,
                Field::PromotedAt(number) => member.promoted_at = Some(number),
                Field::Flaps(flaps) => member.flaps = flaps,
                Field::HasDrained => member.has_drained = true,
                Field::Memory(bytes) => member.memory = bytes,
                Field::FormerSize(slots, memory, until) => {
                    member.former_size = Some(live::FormerSize { slots, memory, until }.into())
                }
                Field::RetiredAt(number) => member.retired_at = Some(number),
                Field::Resource(name, amount) => _ = member.resources.insert(name, amount),
            }
        }
        member
    }
}
