//! Groups texts with similar word frequencies, by repeated bisection. It separates languages without knowing any.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::MAX_CLASS_COUNT;

/// A text as word indexes.
pub type Text<'a> = &'a [u32];

/// Shorter texts say too little about their class to train it, and words past the maximum say nothing new.
const MIN_TRAINING_LENGTH: usize = 5;
const MAX_TRAINING_LENGTH: usize = 40;
const MAX_TRAINING_TEXT_COUNT: usize = 30_000;
const MIN_CLUSTER_SIZE: usize = 50;
/// A bisection considers only the most frequent words. A rare word would only confirm the side of its own text.
const FEATURE_COUNT: usize = 400;
const ITERATION_COUNT: usize = 12;
/// The bits that a bisection must save per considered word. Less may come from phrases, which contexts cover.
const MIN_GAIN_PER_WORD: f32 = 0.25;
const SMOOTHING_COUNT: f32 = 0.2;

/// Returns up to `MAX_CLASS_COUNT` classes that together hold all `texts`.
pub fn cluster_texts<'a>(texts: &[Text<'a>], word_count: usize) -> Vec<Vec<Text<'a>>> {
    let long_texts = texts.iter().filter(|text| text.len() >= MIN_TRAINING_LENGTH);
    let stride = long_texts.clone().count() / MAX_TRAINING_TEXT_COUNT + 1;
    let mut queue = VecDeque::from([Vec::from_iter(long_texts.step_by(stride).map(|text| truncate_text(text)))]);
    let mut models = Vec::new();
    while let Some(cluster) = queue.pop_front() {
        match (models.len() + queue.len() + 2 <= MAX_CLASS_COUNT).then(|| bisect_cluster(&cluster)).flatten() {
            Some(halves) => queue.extend(halves),
            None => models.push(UnigramModel::train(cluster.into_iter(), word_count)),
        }
    }
    let mut classes = vec![Vec::new(); models.len()];
    for &text in texts {
        classes[select_model(&models, truncate_text(text)).0].push(text);
    }
    classes.retain(|class| !class.is_empty());
    classes
}

fn truncate_text(text: Text) -> Text {
    &text[..text.len().min(MAX_TRAINING_LENGTH)]
}

fn bisect_cluster<'a>(texts: &[Text<'a>]) -> Option<[Vec<Text<'a>>; 2]> {
    let features = extract_features(texts);
    let mut assignments: Vec<(usize, f32)> = (0..texts.len()).map(|index| (index % 2, 0.0)).collect();
    for _ in 0..ITERATION_COUNT {
        let models = [0, 1].map(|side| {
            UnigramModel::train(select_side(&features, &assignments, side).map(Vec::as_slice), FEATURE_COUNT)
        });
        assignments = features.iter().map(|text| select_model(&models, text)).collect();
    }
    let joint_model = UnigramModel::train(features.iter().map(Vec::as_slice), FEATURE_COUNT);
    let compute_surplus = |(text, (_, bits)): (&Vec<u32>, &(usize, f32))| {
        joint_model.sum_bits(text) - bits - MIN_GAIN_PER_WORD * text.len() as f32
    };
    let halves = [0, 1].map(|side| Vec::from_iter(select_side(texts, &assignments, side).copied()));
    let is_useful = features.iter().zip(&assignments).map(compute_surplus).sum::<f32>() > FEATURE_COUNT as f32;
    (is_useful && halves.iter().all(|half| half.len() >= MIN_CLUSTER_SIZE)).then_some(halves)
}

fn select_side<'a, T>(items: &'a [T], assignments: &[(usize, f32)], side: usize) -> impl Iterator<Item = &'a T> {
    items.iter().zip(assignments).filter(move |(_, assignment)| assignment.0 == side).map(|(item, _)| item)
}

/// Returns each text's frequent words, as their ranks.
fn extract_features(texts: &[Text]) -> Vec<Vec<u32>> {
    let mut counts: HashMap<u32, u32> = HashMap::default();
    texts.iter().copied().flatten().for_each(|&word| *counts.entry(word).or_default() += 1);
    let mut ranked: Vec<_> = counts.into_iter().map(|(word, count)| (std::cmp::Reverse(count), word)).collect();
    ranked.sort_unstable();
    let ranks: HashMap<u32, u32> = ranked.into_iter().map(|(_, word)| word).zip(0..FEATURE_COUNT as u32).collect();
    texts.iter().map(|text| text.iter().filter_map(|word| ranks.get(word).copied()).collect()).collect()
}

/// Returns the index of the model under which `text` takes the fewest bits, and those bits.
fn select_model(models: &[UnigramModel], text: Text) -> (usize, f32) {
    let costs = models.iter().map(|model| model.sum_bits(text)).enumerate();
    costs.min_by(|left, right| left.1.total_cmp(&right.1)).unwrap_or_default()
}

/// The bits of each word.
struct UnigramModel(Vec<f32>);

impl UnigramModel {
    fn train<'a>(texts: impl Iterator<Item = Text<'a>>, word_count: usize) -> Self {
        let mut counts = vec![0.0; word_count];
        texts.flatten().for_each(|&word| counts[word as usize] += 1.0);
        let total = counts.iter().sum::<f32>() + SMOOTHING_COUNT * FEATURE_COUNT as f32;
        Self(counts.into_iter().map(|count| (total / (count + SMOOTHING_COUNT)).log2()).collect())
    }

    fn sum_bits(&self, text: Text) -> f32 {
        text.iter().map(|&word| self.0[word as usize]).sum()
    }
}
