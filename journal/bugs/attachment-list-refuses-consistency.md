# A list of attachments could not be confirmed over HTTP

Case `attachment_list_refuses_consistency`. A model tester found that the manual and the OpenAPI description disagreed.

- **Symptom.** The documented `consistency=confirmed` was refused as an unknown parameter.
- **Fix.** The route passes it to the library, which already had it.
- **Test.** `every_operation_behaves_as_described`.
