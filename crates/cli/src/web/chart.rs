//! Load, errors and latency over time, as SVG.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use plotters::prelude::*;

use super::sampler::{HISTORY, SAMPLE_EVERY, Sample};

/// The colours are those of the legends in style.css.
const BLUE: RGBColor = RGBColor(0x2f, 0x6f, 0xde);
const GREY: RGBColor = RGBColor(0x8a, 0x94, 0xa6);
const AMBER: RGBColor = RGBColor(0xd9, 0x82, 0x0b);
const RED: RGBColor = RGBColor(0xd6, 0x45, 0x3d);
const FAINT: RGBColor = RGBColor(0x7a, 0x84, 0x94);

/// A sample with no value leaves a gap.
type Line = (RGBColor, fn(&Sample) -> Option<f64>);
const RATE: &[Line] = &[(BLUE, |it| Some(it.counts.per_second))];
const TASKS: &[Line] = &[
    (GREY, |it| Some(it.counts.blocked as f64)),
    (AMBER, |it| Some(it.counts.queued as f64)),
    (BLUE, |it| Some(it.counts.running as f64)),
];
const ERRORS: &[Line] = &[(GREY, |it| Some(it.counts.failed as f64)), (RED, |it| Some(it.errors as f64))];
const LATENCY: &[Line] = &[(AMBER, |it| it.p99_ms.map(decades)), (BLUE, |it| it.p50_ms.map(decades))];
/// The foot of the axis of times, which is logarithmic, as a p99 is often a thousand times the median.
const LEAST_MILLIS: f64 = 0.01;

/// Nothing is known of a longer time between two samples, as in an outage, so no line crosses it.
const LONGEST_STEP: Duration = SAMPLE_EVERY.saturating_mul(4);

/// How far back the axis may go, with the seconds between its marks. It is the first that holds the history.
const SPANS: [(Duration, i64); 4] = [
    (Duration::from_mins(1), 15),
    (Duration::from_mins(5), 60),
    (Duration::from_mins(15), 300),
    (HISTORY, 600),
];

fn ago(seconds: &i64) -> String {
    match -seconds {
        0 => "now".into(),
        seconds if seconds % 60 == 0 => format!("{} min ago", seconds / 60),
        seconds => format!("{seconds} s ago"),
    }
}

fn count(number: &f64) -> String {
    format!("{number:.0}")
}

fn decades(millis: f64) -> f64 {
    (millis / LEAST_MILLIS).log10().max(0.0)
}

fn time(decades: &f64) -> String {
    let millis = LEAST_MILLIS * 10f64.powf(*decades);
    if millis < 1000.0 { format!("{} ms", millis as f32) } else { format!("{} s", (millis / 1000.0) as f32) }
}

pub fn draw(name: &str, history: &VecDeque<(Instant, Sample)>) -> Result<String> {
    let (lines, label): (_, fn(&f64) -> String) = match name {
        "rate" => (RATE, count),
        "tasks" => (TASKS, count),
        "errors" => (ERRORS, count),
        "latency" => (LATENCY, time),
        _ => bail!("there is no such chart"),
    };
    let age = history.front().map_or(Duration::ZERO, |(at, _)| at.elapsed());
    let (span, step) = SPANS.into_iter().find(|it| it.0 >= age).unwrap_or(SPANS[SPANS.len() - 1]);
    let oldest = -(span.as_secs() as i64);
    let marks = Vec::from_iter((oldest..=0).step_by(step as usize));
    let most =
        history.iter().flat_map(|(_, it)| lines.iter().filter_map(|(_, read)| read(it))).fold(4.0, f64::max);
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (640, 170)).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(8)
            .margin_right(18)
            .x_label_area_size(20)
            .y_label_area_size(56)
            .build_cartesian_2d((oldest..0).with_key_points(marks), 0.0..most * 1.1)?;
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(FAINT.mix(0.2))
            .axis_style(FAINT.mix(0.4))
            .label_style(("sans-serif", 14).into_font().color(&FAINT))
            .y_labels(5)
            .x_label_formatter(&ago)
            .y_label_formatter(&label)
            .draw()?;
        for (colour, read) in lines {
            let point =
                |(at, it): &(Instant, _)| Some(((-(at.elapsed().as_secs() as i64)).max(oldest), read(it)?));
            let samples = Vec::from_iter(history);
            let unbroken = samples.chunk_by(|one, next| next.0 - one.0 < LONGEST_STEP);
            let points = unbroken.flat_map(|samples| samples.iter().map(|it| point(it)).chain([None]));
            for run in Vec::from_iter(points).split(Option::is_none).filter(|run| !run.is_empty()) {
                let line = LineSeries::new(run.iter().flatten().copied(), colour.filled().stroke_width(2));
                chart.draw_series(line.point_size(if run.len() == 1 { 2 } else { 0 }))?;
            }
        }
        area.present()?;
    }
    Ok(svg)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_line_crosses_an_outage() {
        let lines = |ages: [u64; 4]| {
            let sample = || Sample { counts: Default::default(), errors: 0, p50_ms: None, p99_ms: None };
            let now = Instant::now();
            let history = ages.map(|age| (now - Duration::from_secs(age), sample()));
            draw("rate", &history.into()).unwrap().matches("stroke=\"#2F6FDE\"").count()
        };
        assert_eq!((lines([15, 10, 5, 0]), lines([45, 40, 5, 0])), (1, 2));
    }
}
