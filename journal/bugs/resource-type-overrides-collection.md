# Any `resourceType` names the collection

Case `resource_type_overrides_collection`. Found by a model tester of the clients.

- **Symptom.** Rows went into collections such as "family tent".
- **Cause.** Every value of that member was taken for a FHIR type.
- **Fix.** Only a FHIR resource type names the collection.
- **Test.** `only_a_fhir_resource_type_names_the_collection`.
