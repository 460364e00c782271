// Stock counts. Increments from several offline devices add up, where puts would overwrite each other.

import { listRecords, sendRequest } from "./device.js";
import { getElement, getForm, handleSubmit, openDialog, readInput, showError } from "./forms.js";
import { describeRecord, ListView } from "./list.js";
import { SaveOperation, storeSaves } from "./saves.js";

/** @typedef {import("./device.js").StoredRecord<{name?: string, count?: number}>} StockItem */

const newForm = getForm("new-item");
const countForm = getForm("count-item");

/** Two devices that add one item in different spellings must arrive at the same id. @param {string} name */
const deriveItemId = (name) =>
  name
    .normalize("NFKC")
    .replace(/\p{Cf}/gu, "")
    .replace(/\s+/g, " ")
    .trim()
    .toLowerCase();

/** @param {StockItem} item */
const getItemName = ({ id, value }) => String(value.name ?? id);

/** @type {(limit: number) => ReturnType<typeof listRecords<StockItem>>} */
const listStock = (limit) => listRecords("stock", "/records/stock", {}, limit);

/** @param {{id: string, count: number, idempotencyKey: string}} request */
function incrementCount({ id, count, idempotencyKey }) {
  return sendRequest("POST", `/records/stock/${encodeURIComponent(id)}/increment`, { count }, idempotencyKey);
}

/**
 * If another device has added the item meanwhile, the creation is rejected. The opening count is therefore a write of
 * its own, which takes effect either way.
 * @param {{product: string, count: number, submission: import("./forms.js").Submission}} request
 */
async function createItem({ product, count, submission }) {
  const id = deriveItemId(product);
  // A retry would find its own item in the list.
  if (!submission.isChecked) {
    const { items } = await listStock(Infinity);
    const existing = items.find((item) => [item.id, getItemName(item)].map(deriveItemId).includes(id));
    if (existing) throw new Error(`${getItemName(existing)} is already in the list. Use its Count button.`);
    submission.isChecked = true;
    storeSaves();
  }
  const path = `/records/stock/${encodeURIComponent(id)}?if_version=0`;
  await sendRequest("PUT", path, { name: product, count: 0 }, `${submission.id}-creation`);
  await incrementCount({ id, count, idempotencyKey: submission.id });
}

const countChange = new SaveOperation("count", "stock", incrementCount);
const itemCreation = new SaveOperation("item", "stock", createItem);

/** Retries under one key until the device answers, because the user cannot tell whether it counted. @param {StockItem} item */
function decrementCount(item) {
  const [summary, request] = [
    `${getItemName(item)} −1`,
    { id: item.id, count: -1, idempotencyKey: crypto.randomUUID() },
  ];
  const message = `${summary} is counted once, when the device answers. Keep this page open.`;
  return countChange.saveUntilAnswered(summary, request, message);
}

/** @param {StockItem} item */
function openCountForm(item) {
  countForm.dataset.recordId = item.id;
  getElement("counted-item").textContent = getItemName(item);
  openDialog(countForm);
}

handleSubmit(newForm, (submission) => {
  const { product, count } = readInput(newForm);
  return itemCreation.saveOnce(submission.summary, { product, count: Number(count), submission });
});

handleSubmit(countForm, ({ id, summary }, sign) => {
  const count = Number(sign) * countForm.quantity.valueAsNumber;
  return countChange.saveOnce(summary, { id: String(countForm.dataset.recordId), count, idempotencyKey: id });
});

// Enter would choose the first submit button.
countForm.quantity.onkeydown = (/** @type {KeyboardEvent} */ event) => {
  if (event.key !== "Enter") return;
  event.preventDefault();
  showError("Choose Received or Issued.");
};

/** @type {ListView<StockItem>} */
export const stockList = new ListView({
  id: "stock",
  loadItems: listStock,
  describeItem: (item) => describeRecord(item, `${getItemName(item)}: ${item.value.count ?? 0}`),
  actions: { "−1": decrementCount, Count: openCountForm },
});
