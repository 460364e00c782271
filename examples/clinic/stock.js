// Stock counts. Increments from several offline devices add up, where puts would overwrite each other.

import { listRecords, NoResponseError, replaceError, sendRequest } from "./device.js";
import { getElement, getForm, handleSubmit, openDialog, readInput, showError } from "./forms.js";
import { describeRecord, ListView } from "./list.js";

/** @typedef {import("./device.js").StoredRecord<{name?: string, count?: number}>} StockItem */

const RETRY_INTERVAL_MS = 1000;

const newForm = getForm("new-item");
const countForm = getForm("count-item");
/** The submissions whose item was new. Their retries find it in the list. @type {Set<string>} */
const checkedSubmissionIds = new Set();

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

/**
 * @param {string} id
 * @param {number} count
 * @param {string} [idempotencyKey]
 */
function incrementCount(id, count, idempotencyKey) {
  return sendRequest("POST", `/records/stock/${encodeURIComponent(id)}/increment`, { count }, idempotencyKey);
}

/** Retries under one key until the device answers, because the user cannot tell whether it counted. @param {StockItem} item */
async function decrementCount(item) {
  const [key, alert] = [crypto.randomUUID(), getElement("error")];
  const message = `${getItemName(item)} −1 is counted once, when the device answers. Keep this page open.`;
  while (!(await incrementCount(item.id, -1, key).catch(replaceError(NoResponseError, null)))) {
    alert.textContent = message;
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
  if (alert.textContent === message) alert.textContent = "";
}

/** @param {StockItem} item */
function openCountForm(item) {
  countForm.dataset.recordId = item.id;
  getElement("counted-item").textContent = getItemName(item);
  openDialog(countForm);
}

// If another device has added the item meanwhile, the creation is rejected. The opening count is therefore a write of
// its own, which takes effect either way.
handleSubmit(newForm, async (submission) => {
  const { product, count } = readInput(newForm);
  const id = deriveItemId(product);
  if (!checkedSubmissionIds.has(submission.id)) {
    const { items } = await listStock(Infinity);
    const existing = items.find((item) => [item.id, getItemName(item)].map(deriveItemId).includes(id));
    if (existing) throw new Error(`${getItemName(existing)} is already in the list. Use its Count button.`);
    checkedSubmissionIds.add(submission.id);
  }
  const path = `/records/stock/${encodeURIComponent(id)}?if_version=0`;
  await sendRequest("PUT", path, { name: product, count: 0 }, `${submission.id}-creation`);
  await incrementCount(id, Number(count), submission.id);
});

handleSubmit(countForm, ({ id }, sign) =>
  incrementCount(String(countForm.dataset.recordId), Number(sign) * countForm.quantity.valueAsNumber, id),
);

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
