use super::lab::tune;
use super::picks::{COPY, FAR};
use crate::records::Row;

pub fn assemble(picks: &[Vec<u32>]) -> Vec<Vec<Row>> {
    let n = picks.len();
    let mut leader = Vec::from_iter(0..n as u32);
    for row in 0..n {
        if let [one] = picks[row][..]
            && one & COPY != 0
        {
            leader[row] = leader[(one & !COPY) as usize];
        }
    }
    let (forward, most_near, most_far, cap, ffar) = (
        tune("F", 6.0) as usize,
        tune("MN", 99.0) as usize,
        tune("MF", 99.0) as usize,
        tune("CAP", 255.0) as usize,
        tune("FF", 0.0) as usize,
    );
    let most = tune("M", 99.0) as usize;
    let mut out: Vec<Vec<u32>> = vec![Vec::new(); n];
    let mut followers: std::collections::BTreeMap<u32, Vec<u32>> = Default::default();
    let (mut nn, mut nf, mut nc) = (0, 0, 0);
    for row in 0..n {
        if leader[row] != row as u32 {
            let group = followers.entry(leader[row]).or_default();
            let parent = if group.len() < 16 { leader[row] } else { group[group.len() / 16 - 1] };
            group.push(row as u32);
            out[parent as usize].push(row as u32);
            out[row].push(leader[row]);
            nc += 1;
            continue;
        }
        let (mut near, mut far) = (0, 0);
        for (at, &pick) in picks[row].iter().enumerate().take(most) {
            let other = leader[(pick & !FAR) as usize];
            if other == row as u32 {
                continue;
            }
            if pick & FAR != 0 {
                far += 1;
                if far > most_far {
                    continue;
                }
                nf += 1;
            } else {
                near += 1;
                if near > most_near {
                    continue;
                }
                nn += 1;
            }
            out[other as usize]
                .push((if pick & FAR != 0 { far } else { near } as u32) << 24 | row as u32);
            if at < forward || (pick & FAR != 0 && far <= ffar) {
                out[row].push((50 + at as u32) << 24 | other);
            }
        }
    }
    for links in &mut out {
        if links.len() > cap {
            links.sort_unstable();
            links.truncate(cap);
        }
        links.iter_mut().for_each(|l| *l &= 0xff_ffff);
        links.sort_unstable();
        links.dedup();
    }
    let total: usize = out.iter().map(Vec::len).sum();
    let local: usize = out
        .iter()
        .enumerate()
        .map(|(r, l)| l.iter().filter(|&&t| (t as usize).abs_diff(r) < 1024).count())
        .sum();
    eprintln!(
        "near {:.1} far {:.1} copies {nc} links {:.1} local {:.1}",
        nn as f32 / n as f32,
        nf as f32 / n as f32,
        total as f32 / n as f32,
        local as f32 / n as f32
    );
    out
}
