//! Free text in six languages and five scripts.
//!
//! A vocabulary has a head of real words and a long tail built from syllables. Words follow Zipf's law, and each has
//! a few usual successors, so that both dictionaries and context models find some redundancy, as in natural text.

use super::json_writer::JsonWriter;
use super::random::Random;

const VOCABULARY_SIZE: u64 = 8191;
const SUCCESSOR_COUNT: u64 = 3;
const SUCCESSOR_PERCENT: u64 = 45;

/// Space-separated lists.
struct Alphabet {
    common_words: &'static str,
    onsets: &'static str,
    rimes: &'static str,
}

/// In descending order of the share of devices that write in each.
const ALPHABETS: [(&str, Alphabet); 6] = [
    (
        "en",
        Alphabet {
            common_words: "the and with no of for to patient in days since reports fever pain child mother given on is \
            not after has was cough review advised stable referred water today dose mild severe left right week \
            return if tablets stock received wound clean vomiting feeding well weight test negative positive",
            onsets: "t s r c d m p l b n f g h w v st pr tr ch sh br pl",
            rimes: "e a i o er in on an u al es en or ed ing at ic ent ion y ur el",
        },
    ),
    (
        "ar",
        Alphabet {
            common_words: "في من على لا المريض مع منذ أيام حمى ألم الطفل تم إلى بعد سعال الأم علاج اليوم جرعة متابعة",
            onsets: "ال م ت ب ع س ح ن ك ف ق د ج ش ص خ ط ز",
            rimes: "ا ي و ر ل ن ة م ات ين ه د",
        },
    ),
    (
        "fr",
        Alphabet {
            common_words: "de la le et à pas avec depuis jours fièvre douleur enfant mère des pour après état référé \
            toux traitement reçu contrôle légère plaie semaine",
            onsets: "r t l c s m p d n v b f g ch pr tr qu j",
            rimes: "e é a i on en ou ai an è eur u o ie ée ois",
        },
    ),
    (
        "uk",
        Alphabet {
            common_words: "і в на не з до пацієнт біль днів температура дитина після стан скарги кашель огляд видано",
            onsets: "н в т р к л с п д м з б ч г ст пр ж ц",
            rimes: "о а и і е у я ов ен ий ан ю ого",
        },
    ),
    (
        "bn",
        Alphabet {
            common_words: "এবং রোগী না জ্বর ব্যথা দিন শিশু মা থেকে আছে ওষুধ কাশি পরে আজ",
            onsets: "র ক ন ব ত ম ল স প দ য গ জ শ চ হ",
            rimes: "া ে ি ু ো ী ার ের ান্",
        },
    ),
    (
        "am",
        Alphabet {
            common_words: "እና ነው ታካሚ ትኩሳት ህመም ቀን ልጅ እናት መድሃኒት ሳል ዛሬ በኋላ",
            onsets: "የ በ መ ተ አ ለ ከ ገ ወ ሰ ደ ቀ ባ ማ",
            rimes: "ን ት ር ም ል ስ ው ች ና ያ ብ ድ",
        },
    ),
];

pub struct Language {
    pub code: &'static str,
    words: Vec<String>,
    random: Random,
}

/// Builds the vocabularies, which do not depend on the trace's seed.
pub fn build_languages() -> Vec<Language> {
    ALPHABETS.iter().map(|(code, alphabet)| Language::new(code, alphabet)).collect()
}

impl Language {
    fn new(code: &'static str, alphabet: &Alphabet) -> Self {
        let mut random = Random::new(0).derive_named(code);
        let onsets: Vec<_> = alphabet.onsets.split(' ').collect();
        let rimes: Vec<_> = alphabet.rimes.split(' ').collect();
        let mut words: Vec<String> = alphabet.common_words.split(' ').map(str::to_owned).collect();
        while (words.len() as u64) < VOCABULARY_SIZE {
            // Rare words are longer.
            let syllable_count = 1 + (u64::from(words.len().ilog2()) + random.draw_below(8)) / 8;
            let syllables = (0..syllable_count).flat_map(|_| [random.draw_item(&onsets), random.draw_item(&rimes)]);
            words.push(syllables.collect());
        }
        Self { code, words, random }
    }

    pub fn draw_word(&self, random: &mut Random) -> &str {
        &self.words[random.draw_zipf(VOCABULARY_SIZE) as usize]
    }

    /// A personal or geographic name: a word of the vocabulary's tail, with a flatter distribution than text has.
    pub fn draw_name(&self, random: &mut Random) -> &str {
        let rank = random.draw_zipf(255) * 16 + random.draw_below(16);
        &self.words[(VOCABULARY_SIZE - 1 - rank) as usize]
    }

    /// Appends one sentence of `mean_word_count` words on average to an open string.
    pub fn push_sentence(&self, json: &mut JsonWriter, mean_word_count: u64, random: &mut Random) {
        let mut rank = random.draw_zipf(VOCABULARY_SIZE);
        for _ in 0..mean_word_count.div_ceil(2) + random.draw_below(mean_word_count + 1) {
            if json.bytes.last() != Some(&b'"') {
                json.push_text(" ");
            }
            json.push_text(&self.words[rank as usize]);
            rank = if random.draw_boolean(SUCCESSOR_PERCENT) {
                let successor = rank * SUCCESSOR_COUNT + random.draw_zipf(SUCCESSOR_COUNT);
                self.random.derive_indexed(successor).draw_zipf(VOCABULARY_SIZE)
            } else {
                random.draw_zipf(VOCABULARY_SIZE)
            };
        }
        json.push_text(".");
    }

    pub fn add_sentence(&self, json: &mut JsonWriter, name: &str, mean_word_count: u64, random: &mut Random) {
        json.add_string_with(name, |json| self.push_sentence(json, mean_word_count, random));
    }
}
