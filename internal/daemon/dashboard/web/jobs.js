// The list of jobs, a page at a time.

import { call, Feed } from "./api.js";
import { input, show } from "./dom.js";
import { between, billed, count, stateOf } from "./format.js";
import { empty, jobLink, markStale, pager, table, tag, usersText, viewLink } from "./parts.js";

const rows = 50;
/** How many pages of users are searched for a name in another case. */
const userPages = 10;

/** @type {Map<string, string[]>} */
const views = new Map([
  ["current", ["QUEUED", "RUNNING", "STOPPING"]],
  ["running", ["RUNNING", "STOPPING"]],
  ["queued", ["QUEUED"]],
  ["ended", ["DONE", "FAILED", "CANCELLED"]],
  ["all", []],
]);

/** @type {Record<string, import("./parts.js").Tone>} */
const tones = { running: "good", queued: "warn", stopping: "warn", failed: "bad" };

/** @type {(job: pb.Job) => Element} */
export const stateTag = (job) => tag(stateOf(job), tones[stateOf(job)]);

/** How long a job has waited, or else how long it has run. @type {(job: pb.Job) => string} */
export function duration(job) {
  if (stateOf(job) === "queued") return between(job.requeued ?? job.submitted);
  return `${job.end_unseen ? "≤ " : ""}${between(job.started, job.requeued ?? job.ended)}`;
}

export const typedUser = () => input("user").value.trim();

/** The first page of the list as it is now filtered, but for changes. @type {(changes: Record<string, string>) => string} */
export function listLink(changes) {
  const query = new URLSearchParams(location.hash.split("?")[1]);
  query.delete("after");
  for (const [name, value] of Object.entries(changes)) query.set(name, value);
  return `#/jobs?${query}`;
}

/** The user of this name, or else one whose name differs only in case. @type {(typed: string) => Promise<string>} */
async function findUser(typed) {
  let alike;
  for (let [pages, page_token] = [0, ""]; pages < userPages && (pages === 0 || page_token !== ""); pages++) {
    const { users, next_page_token } = await call("ListEnergy", { page_size: 1000, page_token });
    if (users.some(({ user }) => user === typed)) return typed;
    alike ??= users.find(({ user }) => user.toLowerCase() === typed.toLowerCase())?.user;
    page_token = next_page_token;
  }
  return alike ?? typed;
}

/** @type {(query: URLSearchParams) => import("./main.js").Page} */
export function jobsPage(query) {
  // Somebody who looks up a user wants all that the user has under way. The whole site's queue would bury its running jobs.
  const usual = query.get("user") ? "current" : "running";
  const view = [...views.keys()].find((name) => name === query.get("state")) ?? usual;
  const request = {
    states: views.get(view)?.map((state) => `JOB_STATE_${state}`),
    user: query.get("user") ?? "",
    page_token: query.get("after") ?? "",
    page_size: rows,
    newest_first: view !== "queued",
  };
  let found = request.user === "";
  const list = new Feed(1, async () => {
    if (!found) request.user = await findUser(request.user);
    found = true;
    return call("ListJobs", request);
  });
  input("user").value = request.user;

  function draw() {
    const user = typedUser();
    show(
      "states",
      [...views.keys()].map((state) => viewLink(listLink({ state, user }), state === view, state)),
    );
    markStale("list", list.staleness(list.value));
    if (!list.value) return;
    const { jobs, next_page_token: after } = list.value;
    show(
      "list",
      jobs.length === 0
        ? empty("No such jobs")
        : table(
            jobs,
            [
              ["Job", jobLink],
              ["Name", (job) => usersText(`${job.spec?.name ?? ""}${job.array === "0" ? "" : `[${job.array_index}]`}`)],
              ["User", (job) => usersText(job.user)],
              ["State", stateTag],
              ["GPUs", (job) => count(job.spec?.gpus ?? 0), "number"],
              ["Priority", (job) => job.spec?.priority, "number"],
              ["For", duration, "number"],
              ["Energy", (job) => `${billed(job)}${job.unmeasured_gpu_s > 0 ? "+" : ""}`, "number"],
              ["Why it waits, is slow, or ended", (job) => job.reason, "wide"],
            ],
            (job) => job.id,
          ),
      pager("", request.page_token, after, (token) => listLink(token ? { after: token } : {})),
    );
  }
  return { id: "jobs", section: "#/jobs", title: "Jobs", main: list, others: [], draw };
}
