// Patient cards.

import { listRecords, sendRequest } from "./device.js";
import { getElement, getForm, handleSubmit, openDialog } from "./forms.js";
import { describeRecord, ListView } from "./list.js";

/** @typedef {import("./device.js").StoredRecord<Partial<Record<string, string>>>} Patient */

const FIELDS = ["name", "note"];

const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));
const newForm = getForm("new-patient");
const editForm = getForm("edit-patient");

/** The card as the edit form first showed it. @type {{id: string, version: number, input: Record<string, unknown>}} */
let openedCard;

/** @param {HTMLFormElement} form */
const readInput = (form) => Object.fromEntries(new FormData(form));

/** @param {Patient} patient */
function openCard({ id, value, version }) {
  openDialog(editForm);
  for (const field of FIELDS) editForm[field].value = value[field] ?? "";
  openedCard = { id, version: version ?? 0, input: readInput(editForm) };
}

// The id belongs to the form's input, so a retry writes the same record.
handleSubmit(newForm, (inputId) => sendRequest("PUT", `/records/patients/${inputId}`, readInput(newForm)));

// Sending only the changed fields merges with edits of other fields. With `read_version`, an edit of the same field
// that this form did not show is listed as a conflict.
handleSubmit(editForm, async () => {
  const { id, version, input } = openedCard;
  const changes = Object.entries(readInput(editForm)).filter(([field, text]) => text !== input[field]);
  if (changes.length === 0) return;
  const path = `/records/patients/${encodeURIComponent(id)}?read_version=${version}`;
  await sendRequest("PATCH", path, Object.fromEntries(changes));
});

/** @type {ListView<Patient>} */
export const patientList = new ListView({
  id: "patients",
  loadItems(limit) {
    const prefix = searchInput.value.trim();
    const path = prefix ? "/indexes/patient-names/records" : "/records/patients";
    return listRecords("patients", path, prefix, limit);
  },
  describeItem: (patient) => describeRecord(patient, FIELDS.flatMap((field) => patient.value[field] || []).join(": ")),
  actions: { Edit: openCard },
});

searchInput.oninput = () => patientList.refreshRows();
