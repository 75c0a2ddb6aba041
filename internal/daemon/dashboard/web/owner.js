// The parts of a job's page that are for its owner and for operators: its ranks' readings, its output, and cancelling it.

import { call, Failure, Feed } from "./api.js";
import { byId, html, input, show } from "./dom.js";
import { percent, stateOf, watts } from "./format.js";
import { empty, markStale, nodeLink, pending, table } from "./parts.js";
import { viaGateway } from "./session.js";

/** The page keeps the last so many bytes of the output. */
const tailBytes = 65536;
/** A controller waits five seconds for a silent node before it names it. */
const outputPatienceMs = 8000;
const ranksShown = 64;
/** A cancellation must be confirmed within this many milliseconds. */
const confirmMs = 5000;

/** The end of one rank's output in one attempt. @typedef {{rank: number, attempt: number, offset: number, bytes: Uint8Array}} Tail */

/** @type {(base64: string) => Uint8Array} */
const bytesOf = (base64) => Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0));

/** Returns a tail with whatever has been written since. @type {(id: string, tail: Tail) => Promise<Tail>} */
async function extend(id, tail) {
  const { rank, attempt } = tail;
  /** @type {(offset: number) => Promise<pb.ReadLogsResponse>} */
  const read = (offset) => call("ReadLogs", { id, rank, attempt, offset: String(offset) }, outputPatienceMs);
  let piece = await read(tail.offset);
  let before = tail.bytes;
  if (Number(piece.written) > Number(piece.next_offset) + tailBytes) {
    piece = await read(Number(piece.written) - tailBytes);
    before = new Uint8Array();
  }
  const bytes = Uint8Array.from([...before, ...bytesOf(piece.data).slice(-tailBytes)]).slice(-tailBytes);
  return { rank, attempt, offset: Number(piece.next_offset), bytes };
}

/** Drops a terminal's escapes, and all but the last state of a line that a progress bar rewrites. @type {(bytes: Uint8Array) => string} */
function plainText(bytes) {
  const text = new TextDecoder().decode(bytes).replace(new RegExp(`${String.fromCharCode(27)}\\[[0-9;?]*[A-Za-z]`, "g"), "");
  return text
    .split("\n")
    .map((line) => line.split("\r").findLast((state) => state !== "") ?? "")
    .join("\n");
}

/** Sums a reading over a rank's accelerators, unless one lacks it. @type {(rank: pb.Rank, read: (card: pb.RankCard) => number | string | undefined) => number} */
const sumOf = (rank, read) => (rank.cards.length === 0 ? Number.NaN : rank.cards.reduce((sum, card) => sum + Number(read(card)), 0));

/** @type {(value: number, format: (value: number) => string) => string} */
const ifKnown = (value, format) => (Number.isNaN(value) ? "–" : format(value));

/** @type {(rank: pb.Rank) => string} */
function memoryOf(rank) {
  const total = sumOf(rank, (card) => card.memory_bytes) / 2 ** 30;
  const used = sumOf(rank, (card) => card.memory_used_bytes) / 2 ** 30;
  return rank.problem || ifKnown(used, () => `${used.toFixed(1)} of ${total.toFixed(0)} GiB`);
}

/** @type {(list: pb.ListRanksResponse) => (Element | false)[]} */
function ranksTable({ ranks, total }) {
  return [
    table(ranks, [
      ["Rank", (r) => r.rank, "labelled"],
      ["Node", (r) => nodeLink(r.node_name)],
      [
        "Draw",
        (r) =>
          ifKnown(
            sumOf(r, (card) => card.draw_w),
            watts,
          ),
        "labelled",
      ],
      [
        "Limit",
        (r) =>
          ifKnown(
            sumOf(r, (card) => card.limit_w),
            watts,
          ),
        "labelled",
      ],
      ["Utilisation", (r) => ifKnown(sumOf(r, (card) => card.utilisation) / r.cards.length, percent), "labelled"],
      ["Memory", memoryOf, "wide"],
    ]),
    total > ranks.length && empty(`${ranks.length} of ${total} ranks, from the one whose output is chosen`),
  ];
}

/** Has the button cancel a job on its second press. @type {(id: string, cancelled: () => void) => void} */
function armCancel(id, cancelled) {
  const button = byId("cancel-job");
  const label = "Cancel job";
  let askedAt = -Infinity;
  show("cancel-job", label);
  show("cancel-failure");
  // A key that is held down presses the button again and again.
  button.onkeydown = (event) => {
    if (event.repeat && event.key === "Enter") event.preventDefault();
  };
  button.onclick = async (event) => {
    // The second click of a double click confirms nothing.
    if (event.detail > 1) return;
    if (performance.now() - askedAt > confirmMs) {
      askedAt = performance.now();
      show("cancel-job", `Press again to cancel job ${id}`);
      setTimeout(() => performance.now() - askedAt >= confirmMs && show("cancel-job", label), confirmMs);
      return;
    }
    askedAt = -Infinity;
    show("cancel-job", label);
    try {
      await call("CancelJob", { id });
      show("cancel-failure");
      cancelled();
    } catch (error) {
      if (!(error instanceof Failure)) throw error;
      show("cancel-failure", `Job ${id} may not have been cancelled: ${error.message}.`);
    }
  };
}

/** @type {(id: string, main: Feed<pb.GetJobResponse>) => {feeds: Feed<unknown>[], draw: () => void}} */
export function ownersParts(id, main) {
  const reader = new Feed(10, () => call("WhoAmI", {}));
  const rankField = input("output-rank");
  const job = () => main.value?.job;
  const chosenRank = () => Math.max(0, Math.min(Math.trunc(Number(rankField.value)) || 0, (job()?.nodes ?? 1) - 1));
  const isOwner = () => {
    const token = reader.value?.token;
    return job() !== undefined && (token?.role === "operator" || (token?.role === "user" && token.name === job()?.user));
  };
  /** A gateway relays these calls only if it was told to. */
  const isRelayed = () => ranks.failure?.code !== "unimplemented";

  /** @type {Feed<pb.ListRanksResponse | undefined>} */
  const ranks = new Feed(1, async () => {
    if (!isRelayed()) throw ranks.failure; // it will not be later either
    const from_rank = chosenRank() - (chosenRank() % ranksShown);
    return isOwner() ? call("ListRanks", { id, from_rank }) : undefined;
  });
  /** @type {Feed<Tail | undefined>} */
  const output = new Feed(1, async () => {
    const attempt = job()?.attempt ?? 0;
    if (!isOwner() || attempt === 0 || !ranks.value) return undefined;
    const last = output.value;
    const same = last?.rank === chosenRank() && last.attempt === attempt;
    return extend(id, same ? last : { rank: chosenRank(), attempt, offset: 0, bytes: new Uint8Array() });
  });
  rankField.value = "0";
  rankField.oninput = () => output.hurry();
  armCancel(id, () => main.hurry());

  function drawOutput() {
    const tail = output.value?.rank === chosenRank() ? output.value : undefined;
    const pre = byId("output");
    const atEnd = pre.scrollTop + pre.clientHeight >= pre.scrollHeight - 2;
    show("output-of", `the last 64 KiB of rank ${chosenRank()}, attempt ${job()?.attempt ?? 0}`);
    show("output", tail && plainText(tail.bytes));
    pre.hidden = !tail?.bytes.length;
    if (atEnd) pre.scrollTop = pre.scrollHeight;
    show("output-note", output.failure || (!tail && job()?.attempt) ? pending(output) : pre.hidden && empty("It has written nothing yet"));
  }

  function draw() {
    const shown = job();
    if (!shown) return;
    const manages = isOwner() && ranks.value !== undefined;
    if (isOwner() && !manages && !ranks.failure) ranks.hurry();
    byId("cancel-job").hidden = !manages || !["queued", "running"].includes(stateOf(shown));
    byId("output-panel").hidden = !manages;
    byId("ranks-panel").hidden = !manages || !ranks.value?.total;
    const hint = "To see its output and its ranks here, and to cancel it, run splay dashboard --manage.";
    show("owner-hint", isOwner() && viaGateway && !isRelayed() && html("span", {}, hint));
    if (!manages || !ranks.value) return;
    show("ranks", ranksTable(ranks.value));
    markStale("ranks-panel", ranks.staleness());
    drawOutput();
  }
  return { feeds: [reader, ranks, output], draw };
}
