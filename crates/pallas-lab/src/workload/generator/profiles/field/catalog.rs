//! Code lists, most frequent item first.

/// ICD-10 code and display name.
pub const DIAGNOSES: &[(&str, &str)] = &[
    ("J06.9", "Acute upper respiratory infection"),
    ("B54", "Malaria"),
    ("A09", "Acute watery diarrhoea"),
    ("J18.9", "Pneumonia"),
    ("E44.0", "Moderate acute malnutrition"),
    ("N39.0", "Urinary tract infection"),
    ("I10", "Hypertension"),
    ("B86", "Scabies"),
    ("D64.9", "Anaemia"),
    ("Z34.9", "Antenatal care"),
    ("H10.9", "Conjunctivitis"),
    ("E43", "Severe acute malnutrition"),
    ("T14.1", "Open wound"),
    ("E11.9", "Type 2 diabetes"),
    ("K29.7", "Gastritis"),
    ("H66.9", "Otitis media"),
    ("B82.9", "Intestinal parasites"),
    ("J45.9", "Asthma"),
    ("F43.1", "Post-traumatic stress disorder"),
    ("A01.0", "Typhoid fever"),
    ("T30.0", "Burn"),
    ("B05.9", "Measles"),
    ("G40.9", "Epilepsy"),
    ("A00.9", "Cholera"),
];

/// Product name and dispensing unit.
pub const PRODUCTS: &[(&str, &str)] = &[
    ("Paracetamol 500 mg", "tablet"),
    ("Amoxicillin 250 mg dispersible", "tablet"),
    ("Oral rehydration salts", "sachet"),
    ("Artemether/lumefantrine 20/120 mg", "blister"),
    ("Zinc sulfate 20 mg", "tablet"),
    ("Ready-to-use therapeutic food 92 g", "sachet"),
    ("Ibuprofen 400 mg", "tablet"),
    ("Ferrous sulfate with folic acid", "tablet"),
    ("Albendazole 400 mg", "tablet"),
    ("Metronidazole 250 mg", "tablet"),
    ("Ciprofloxacin 500 mg", "tablet"),
    ("Omeprazole 20 mg", "capsule"),
    ("Permethrin 5% cream", "tube"),
    ("Amlodipine 5 mg", "tablet"),
    ("Metformin 500 mg", "tablet"),
    ("Tetracycline 1% eye ointment", "tube"),
    ("Ceftriaxone 1 g", "vial"),
    ("Ringer lactate 1 l", "bag"),
    ("Salbutamol 100 µg", "inhaler"),
    ("Doxycycline 100 mg", "capsule"),
    ("Vitamin A 200000 IU", "capsule"),
    ("Oxytocin 10 IU", "ampoule"),
];

pub const FACILITIES: &[&str] = &[
    "Outpatient department",
    "Paediatric ward",
    "Central pharmacy",
    "Maternity",
    "Nutrition centre",
    "Emergency room",
    "Health post north",
    "Health post river",
    "Mobile clinic 1",
    "Mobile clinic 2",
    "Isolation unit",
    "Main warehouse",
];

pub const VACCINES: &[&str] = &["measles", "polio_oral", "pentavalent", "bcg", "tetanus", "cholera_oral", "rotavirus"];
pub const ROLES: &[&str] =
    &["nurse", "clinical_officer", "community_health_worker", "midwife", "doctor", "storekeeper"];
