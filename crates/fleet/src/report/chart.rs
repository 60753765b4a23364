//! Line charts as SVG, with both axes from zero.

use std::fmt;

use indicatif::HumanCount;

const COLOURS: [&str; 3] = ["#1f6fb2", "#d9730d", "#7b8794"];
/// The plot's left, right, top and bottom edges, in a picture of 760 by 300.
const EDGES: [f64; 4] = [80.0, 740.0, 36.0, 256.0];

pub struct Chart {
    pub x_label: &'static str,
    pub y_label: &'static str,
    pub lines: Vec<Line>,
}

pub struct Line {
    pub name: &'static str,
    pub points: Vec<(f64, f64)>,
}

/// Round values from zero to at least `most`.
fn ticks(most: f64) -> Vec<u64> {
    let most = most.ceil().max(1.0) as u64;
    let steps = (0..=most.ilog10()).flat_map(|power| [1, 2, 5].map(|n| n * 10_u64.pow(power)));
    let step = steps.into_iter().find(|&step| most.div_ceil(step) <= 6).unwrap_or(most);
    (0..=most.div_ceil(step)).map(|count| count * step).collect()
}

impl fmt::Display for Chart {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [left, right, top, bottom] = EDGES;
        let points = || self.lines.iter().flat_map(|line| &line.points);
        let xs = ticks(points().map(|point| point.0).fold(0.0, f64::max));
        let ys = ticks(points().map(|point| point.1).fold(0.0, f64::max));
        let x = |value: f64| left + (right - left) * value / xs[xs.len() - 1] as f64;
        let y = |value: f64| bottom - (bottom - top) * value / ys[ys.len() - 1] as f64;
        let text = |x: f64, y: f64, anchor: &str, colour: &str, text: &dyn fmt::Display| {
            format!(
                r#"<text x="{x:.0}" y="{y:.0}" text-anchor="{anchor}" fill="{colour}">{text}</text>"#
            )
        };
        let ink = "#52606d";

        write!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 300" "#)?;
        writeln!(
            f,
            r#"font-family="sans-serif" font-size="13"><path d="M0 0h760v300H0z" fill="white"/>"#
        )?;
        for &tick in &ys {
            let height = y(tick as f64);
            write!(f, r##"<path d="M{left} {height:.0}H{right}" stroke="#e4e7eb"/>"##)?;
            writeln!(f, "{}", text(left - 8.0, height + 4.0, "end", ink, &HumanCount(tick)))?;
        }
        for &tick in &xs {
            writeln!(
                f,
                "{}",
                text(x(tick as f64), bottom + 18.0, "middle", ink, &HumanCount(tick))
            )?;
        }
        writeln!(f, "{}", text((left + right) / 2.0, bottom + 38.0, "middle", ink, &self.x_label))?;
        writeln!(f, "{}", text(left, top - 16.0, "start", ink, &self.y_label))?;
        for (number, (line, colour)) in self.lines.iter().zip(COLOURS).enumerate() {
            let place = right - 90.0 * (self.lines.len() - 1 - number) as f64;
            write!(f, "{}", text(place, top - 16.0, "end", colour, &line.name))?;
            write!(f, r#"<polyline fill="none" stroke="{colour}" stroke-width="2" points=""#)?;
            let pixels = line.points.iter().map(|at| format!("{:.0},{:.0}", x(at.0), y(at.1)));
            let mut pixels = Vec::from_iter(pixels);
            pixels.dedup();
            writeln!(f, r#"{}"/>"#, pixels.join(" "))?;
        }
        write!(f, "</svg>")
    }
}
