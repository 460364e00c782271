// A paged list whose rows keep their elements, so that a refresh takes no click or focus from them.

import { AccessError } from "./device.js";
import { describeError, getElement, requestRefresh, showError } from "./forms.js";

const PAGE_ROW_COUNT = 100;

/**
 * @template Item
 * @typedef {object} ListOptions
 * @property {string} id The id of the list element. Its note and its button have the suffixes `-note` and `-more`.
 * @property {(limit: number) => Promise<{items: Item[], hasMore: boolean, isComplete: boolean, warning?: string}>} loadItems
 * @property {(item: Item) => {key: string, label: string, mark: string, details?: string, hasActions?: boolean}} describeItem
 * @property {string} [partialNote] Shown above an incomplete list.
 * @property {Record<string, (item: Item) => unknown>} actions
 */

/** @template Item */
export class ListView {
  /** @type {Map<string, {element: HTMLElement, item: Item}>} */
  #rows = new Map();
  #rowLimit = PAGE_ROW_COUNT;
  #startedRefreshCount = 0;
  #renderedRefreshNumber = 0;
  #options;

  /** @param {ListOptions<Item>} options */
  constructor(options) {
    this.#options = options;
    getElement(`${options.id}-more`).onclick = () => {
      this.#rowLimit += PAGE_ROW_COUNT;
      this.refreshRows();
    };
  }

  async refreshRows() {
    const {
      id,
      loadItems,
      partialNote = "Only the entries on this device are shown. There may be more.",
    } = this.#options;
    const refreshNumber = ++this.#startedRefreshCount;
    const result = await loadItems(this.#rowLimit).catch((/** @type {unknown} */ error) => ({ error }));
    if (refreshNumber < this.#renderedRefreshNumber) return;
    this.#renderedRefreshNumber = refreshNumber;
    const note = getElement(`${id}-note`);
    if ("error" in result) {
      note.textContent = `This list cannot be updated now: ${describeError(result.error)}`;
      if (result.error instanceof AccessError) this.renderRows([]);
      return;
    }
    note.textContent = result.warning ?? (result.isComplete ? "" : partialNote);
    getElement(`${id}-more`).hidden = !result.hasMore;
    this.renderRows(result.items);
  }

  /** @param {Item[]} items */
  renderRows(items) {
    const { id, describeItem } = this.#options;
    const list = getElement(id);
    const keys = new Set(items.map((item) => describeItem(item).key));
    for (const [key, { element }] of this.#rows) {
      if (keys.has(key)) continue;
      element.remove();
      this.#rows.delete(key);
    }
    let nextElement = list.firstElementChild;
    for (const item of items) {
      const { key, label, mark, details = "", hasActions = true } = describeItem(item);
      const row = this.#rows.get(key) ?? this.#createRow(item);
      this.#rows.set(key, Object.assign(row, { item }));
      const [labelElement, markElement, detailsElement] = row.element.children;
      if (detailsElement.textContent !== details) detailsElement.textContent = details;
      if (labelElement.textContent !== label) labelElement.textContent = label;
      if (markElement.className !== mark) Object.assign(markElement, { className: mark, textContent: mark });
      for (const button of row.element.querySelectorAll("button")) button.toggleAttribute("hidden", !hasActions);
      if (row.element === nextElement) nextElement = nextElement.nextElementSibling;
      else list.insertBefore(row.element, nextElement);
    }
  }

  /** @param {Item} item */
  #createRow(item) {
    const row = { element: document.createElement("li"), item };
    const label = Object.assign(document.createElement("span"), { className: "label", dir: "auto" });
    const buttons = Object.entries(this.#options.actions).map(([textContent, runAction]) => {
      const onclick = () => {
        showError("");
        Promise.resolve(row.item).then(runAction).then(requestRefresh, showError);
      };
      return Object.assign(document.createElement("button"), { textContent, onclick });
    });
    row.element.append(label, document.createElement("span"), document.createElement("small"), ...buttons);
    return row;
  }
}

/**
 * A `provisional` row has unsaved work of other devices, and a `concurrent` one has several values for a field.
 * @param {import("./device.js").StoredRecord<unknown>} record
 * @param {string} label
 * @param {(string | undefined)[]} [details]
 */
export function describeRecord(record, label, details = []) {
  const { id, pending, peer_changes: peerChanges = [], concurrent_edits: concurrentEdits = [] } = record;
  const peerNotes = peerChanges.map(({ device, uncertain_count: uncertainCount }) =>
    uncertainCount > 0 ? `may lack changes of ${device}` : `unsaved changes of ${device}`,
  );
  const concurrentNotes = concurrentEdits.map(({ member, values }) => {
    const texts = values.map(({ device, value }) => `${JSON.stringify(value)} on ${device}`);
    return `${member.slice(1) || "the entry"} is ${texts.join(", and ")}`;
  });
  let mark = pending ? "pending" : "saved";
  if (peerChanges.length > 0) mark = concurrentEdits.length > 0 ? "concurrent" : "provisional";
  return { key: id, label, mark, details: [...concurrentNotes, ...peerNotes, ...details].filter(Boolean).join(" · ") };
}
