//! The fleet page's markup. `maud` escapes every value, so names and errors stay text.

use cellsync_admin::{CaptureMode, Condition, DeviceStatus, Status};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde_json::json;

use super::Choice;

const DEVICES_PER_PAGE: usize = 100;

/// A condition's label, and its colour's class.
fn style(condition: Condition) -> (&'static str, &'static str) {
    match condition {
        Condition::Refused => ("Refused", "bad"),
        Condition::Failing => ("Failing", "bad"),
        Condition::ShortOfSpace => ("Short of space", "bad"),
        Condition::Silent => ("Silent", "warn"),
        Condition::Behind => ("Behind", "warn"),
        Condition::NeverSeen => ("Never seen", "quiet"),
        Condition::InStep => ("In step", "good"),
        Condition::Revoked => ("Revoked", "quiet"),
    }
}

pub(super) fn page(status: &Status, choice: &Choice, now_ms: u64) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "cellsync fleet" }
                link rel="icon" href="data:,";
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                header {
                    h1 { a href="?" { "cellsync fleet" } }
                    nav { a href="#tablets" { "Tablets" } a href="#regions" { "Regions" } a href="#nodes" { "Nodes" } }
                }
                @for warning in &status.warnings { p.warning role="alert" { (warning) } }
                (tablets(status, choice, now_ms))
                (regions(status))
                (nodes(status))
            }
        }
    }
}

fn tablets(status: &Status, choice: &Choice, now_ms: u64) -> Markup {
    let in_scope = |device: &&DeviceStatus| {
        device.name.contains(choice.name.trim())
            && choice.region.as_ref().is_none_or(|region| device.regions.contains(region))
    };
    let mut devices: Vec<&DeviceStatus> = status.devices.iter().filter(in_scope).collect();
    let counts = Condition::ALL.map(|kind| devices.iter().filter(|d| d.condition == kind).count());
    devices.retain(|device| choice.condition.is_none_or(|kind| kind == device.condition));
    devices.sort_by_key(|device| device.condition);
    let pages = devices.len().div_ceil(DEVICES_PER_PAGE).max(1);
    let page = choice.page.min(pages - 1);
    let turn_to = |page| link(&Choice { page, ..choice.clone() });
    html! {
        section #tablets {
            h2 { "Tablets" @if let Some(region) = &choice.region { " in " (region) } }
            .cards {
                @for (kind, count) in Condition::ALL.into_iter().zip(counts) {
                    @let (label, tone) = style(kind);
                    @let chosen = choice.condition == Some(kind);
                    @let condition = (!chosen).then_some(kind);
                    a.card.chosen[chosen] href=(link(&Choice { condition, page: 0, ..choice.clone() })) {
                        b class=(if count > 0 { tone } else { "quiet" }) { (number(count as u64)) } (label)
                        small { (kind.meaning()) }
                    }
                }
            }
            form {
                input type="search" name="name" value=(choice.name) placeholder="Part of a name" aria-label="Part of a name";
                @if let Some(region) = &choice.region { input type="hidden" name="region" value=(region); }
                @if let Some(condition) = choice.condition {
                    input type="hidden" name="condition" value=[json!(condition).as_str()];
                }
                button { "Find" }
            }
            .table { table {
                thead { tr {
                    th { "Tablet" } th { "Condition" } th { "Why" } th { "Holds" }
                    th.number { "To download" } th.number { "To upload" } th.number { "Free" } th.number { "Last poll" } th { "Build" }
                } }
                tbody {
                    @for device in devices.iter().skip(page * DEVICES_PER_PAGE).take(DEVICES_PER_PAGE) {
                        (tablet(device, now_ms))
                    }
                    @if devices.is_empty() { tr { td.quiet colspan="9" { "No tablet matches." } } }
                }
            } }
            @if pages > 1 {
                nav.pages {
                    @if page > 0 { a rel="prev" href=(turn_to(page - 1)) { "Previous" } }
                    span { "Page " (page + 1) " of " (pages) }
                    @if page + 1 < pages { a rel="next" href=(turn_to(page + 1)) { "Next" } }
                }
            }
        }
    }
}

fn tablet(device: &DeviceStatus, now_ms: u64) -> Markup {
    let (label, tone) = style(device.condition);
    html! {
        tr {
            th scope="row" { (device.name) }
            td class=(tone) { (label) }
            td.why { (device.reason) @if device.shared_token { div.bad { "Another tablet uses its token." } } }
            td { @for region in &device.regions {
                span.held { (region) @if let Some(version) = device.versions.get(region) { small { " v" (version) } } }
            } }
            td.number { @if let Some(bytes) = device.backlog_bytes { (format!("{:.1} MB", bytes as f64 / 1e6)) } }
            td.number { @if let Some(pending) = device.pending { (number(pending)) } }
            td.number { @if let Some(bytes) = device.free_bytes { (format!("{:.1} GB", bytes as f64 / 1e9)) } }
            td.number { @if let Some(seen) = device.last_seen_unix_ms { (ago(now_ms.saturating_sub(seen))) } }
            td { (device.build.as_deref().unwrap_or_default()) }
        }
    }
}

fn regions(status: &Status) -> Markup {
    let total = status.regions.len();
    let rolled_out = status.regions.iter().filter(|region| region.epoch >= status.epoch).count();
    let mut regions = Vec::from_iter(&status.regions);
    regions
        .sort_by_key(|region| region.epoch >= status.epoch && region.published >= region.version);
    html! {
        section #regions {
            h2 { "Regions" }
            @if status.epoch == 0 {
                p { "No epoch has been trained yet." }
            } @else {
                p { progress max=(total.max(1)) value=(rolled_out) {} " Epoch " (status.epoch) " is published in " (rolled_out) " of " (total) "." }
            }
            .table { table {
                thead { tr {
                    th { "Region" } th.number { "Records" } th.number { "Version" } th.number { "Published" }
                    th.number { "Epoch" } th.number { "Tablets" } th.number { "Captures" } th { "They are" }
                } }
                tbody { @for region in regions { tr {
                    @let choice = Choice { region: Some(region.name.clone()), ..Choice::default() };
                    th scope="row" { a href=(link(&choice)) { (region.name) } }
                    td.number { (number(region.count)) }
                    td.number { (region.version) }
                    td.number.warn[region.published < region.version] { (region.published) }
                    td.number.warn[region.epoch < status.epoch] { (region.epoch) }
                    td.number { (number(region.devices as u64)) }
                    td.number { (number(region.confirmed_captures)) }
                    td { @match region.captures { CaptureMode::Share => "shared", CaptureMode::Hold => "held" } }
                } } }
            } }
        }
    }
}

fn nodes(status: &Status) -> Markup {
    html! {
        section #nodes {
            h2 { "Nodes" }
            .table { table {
                thead { tr { th { "Node" } th { "State" } th.number { "Regions" } th { "Build" } } }
                tbody { @for node in &status.nodes { tr {
                    th scope="row" { (node.url) }
                    @if node.up { td.good { "Up" } } @else { td.bad { "Down" } }
                    td.number { (node.regions) }
                    td { (node.build) }
                } } }
            } }
        }
    }
}

fn link(choice: &Choice) -> String {
    format!("?{}", serde_urlencoded::to_string(choice).expect("a choice is a flat struct"))
}

fn number(value: u64) -> String {
    if value < 1000 {
        value.to_string()
    } else {
        format!("{},{:03}", number(value / 1000), value % 1000)
    }
}

fn ago(ms: u64) -> String {
    match ms / 1000 {
        s @ ..120 => format!("{s} s ago"),
        s @ ..7200 => format!("{} min ago", s / 60),
        s @ ..172_800 => format!("{} h ago", s / 3600),
        s => format!("{} days ago", s / 86_400),
    }
}
