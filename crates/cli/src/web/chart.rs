//! Load over time, as SVG.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Result, bail};
use plotters::prelude::*;

use crate::top::Counts;

/// The colours are those of the legends in style.css.
type Line = (RGBColor, fn(&Counts) -> f64);
const RATE: &[Line] = &[(RGBColor(0x2f, 0x6f, 0xde), |it| it.per_second)];
const TASKS: &[Line] = &[
    (RGBColor(0x8a, 0x94, 0xa6), |it| it.blocked as f64),
    (RGBColor(0xd9, 0x82, 0x0b), |it| it.queued as f64),
    (RGBColor(0x2f, 0x6f, 0xde), |it| it.running as f64),
];
const FAINT: RGBColor = RGBColor(0x7a, 0x84, 0x94);

pub fn draw(name: &str, history: &VecDeque<(Instant, Counts)>) -> Result<String> {
    let lines = match name {
        "rate" => RATE,
        "tasks" => TASKS,
        _ => bail!("there is no such chart"),
    };
    let minutes = |at: &Instant| -at.elapsed().as_secs_f64() / 60.0;
    let oldest = history.front().map_or(0.0, |(at, _)| minutes(at)).min(-1.0);
    let most = history.iter().flat_map(|(_, it)| lines.iter().map(|(_, read)| read(it))).fold(4.0, f64::max);
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (640, 170)).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(8)
            .margin_right(18)
            .x_label_area_size(20)
            .y_label_area_size(48)
            .build_cartesian_2d(oldest..0.0, 0.0..most * 1.1)?;
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(FAINT.mix(0.2))
            .axis_style(FAINT.mix(0.4))
            .label_style(("sans-serif", 14).into_font().color(&FAINT))
            .x_labels(5)
            .y_labels(5)
            .x_label_formatter(&|it| if *it > -0.01 { "now".into() } else { format!("{} min", *it as f32) })
            .y_label_formatter(&|it| format!("{it:.0}"))
            .draw()?;
        for (colour, read) in lines {
            let points = history.iter().map(|(at, it)| (minutes(at).max(oldest), read(it)));
            chart.draw_series(LineSeries::new(points, colour.stroke_width(2)))?;
        }
        area.present()?;
    }
    Ok(svg)
}
