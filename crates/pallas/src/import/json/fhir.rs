//! Distinguishes FHIR resources from other objects that have a member `resourceType`.

/// The first words of the resource types of FHIR, such as `Medication` for `MedicationRequest`.
const TYPE_PREFIXES: &str = "Account Activity Actor Administrable Adverse Allergy Appointment Artifact Audit Basic \
    Binary Biologically Body Bundle Capability Care Catalog Charge Citation Claim Clinical Code Communication \
    Compartment Composition Concept Condition Conformance Consent Contract Coverage Data Detected Device Diagnostic \
    Document Effect Eligibility Encounter Endpoint Enrollment Episode Event Evidence Example Expansion Explanation \
    Family Flag Formulary Genomic Goal Graph Group Guidance Healthcare Imaging Immunization Implementation Ingredient \
    Insurance Inventory Invoice Library Linkage List Location Manufactured Measure Media Medication Medicinal Message \
    Molecular Naming Nutrition Observation Operation Order Organization Packaged Parameters Patient Payment Permission \
    Person Plan Practitioner Procedure Process Provenance Questionnaire Referral Regulated Related Request \
    Requirements Research Risk Schedule Search Sequence Service Slot Specimen Structure Subscription Substance Supply \
    Task Terminology Test Transport Value Verification Vision";

pub fn is_resource_type(name: &str) -> bool {
    let mut suffixes = TYPE_PREFIXES.split(' ').filter_map(|prefix| name.strip_prefix(prefix));
    name.bytes().all(|byte| byte.is_ascii_alphabetic())
        && suffixes.any(|suffix| !suffix.starts_with(char::is_lowercase))
}
