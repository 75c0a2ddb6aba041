// What each project is guaranteed, holds, has borrowed and waits for.

import { call, Feed } from "./api.js";
import { show } from "./dom.js";
import { empty, markStale, meter, pager, pending, table, tile, usersText } from "./parts.js";

const rows = 100;
const whole = new Intl.NumberFormat("en");

/** @type {(answer: pb.ListProjectsResponse, stale: number) => Element[]} */
const totalTiles = ({ gpus, guaranteed_gpus }, stale) => [
  tile({ title: "GPUs", value: whole.format(gpus), note: "on the nodes that take jobs from the queue", stale }),
  tile({ title: "Guaranteed", value: whole.format(guaranteed_gpus), note: "to all projects together", stale }),
];

/** @type {(projects: pb.Project[]) => Element} */
function projectTable(projects) {
  const most = Math.max(...projects.map((p) => Math.max(p.held_gpus, p.guarantee?.gpus ?? 0)));
  const limit = (/** @type {pb.Guarantee} */ { borrow_gpus }) => (borrow_gpus === undefined ? "any" : whole.format(borrow_gpus));
  return table(projects, [
    ["Project", (p) => usersText(p.name)],
    ["Use", (p) => meter(["draw", p.held_gpus / most]), "wide"],
    ["Guaranteed", (p) => (p.guarantee ? whole.format(p.guarantee.gpus) : "none"), "number labelled"],
    ["Held", (p) => whole.format(p.held_gpus), "number labelled"],
    ["Borrowed", (p) => whole.format(p.borrowed_gpus), "number labelled"],
    ["Waiting", (p) => whole.format(Number(p.waiting_gpus)), "number labelled"],
    ["May borrow", (p) => (p.guarantee ? limit(p.guarantee) : "any"), "number labelled"],
    ["Weight", (p) => (p.guarantee ? whole.format(p.guarantee.weight) : ""), "number labelled"],
  ]);
}

/** @type {(query: URLSearchParams) => import("./main.js").Page} */
export function projectsPage(query) {
  const after = query.get("after") ?? "";
  const feed = new Feed(2, () => call("ListProjects", { page_size: rows, page_token: after }));

  function draw() {
    const stale = feed.staleness(feed.value);
    show("projects-tiles", feed.value && totalTiles(feed.value, stale));
    markStale("projects-list", stale);
    if (!feed.value) return show("projects-list", pending(feed));
    const link = (/** @type {string} */ token) => (token ? `#/projects?${new URLSearchParams({ after: token })}` : "#/projects");
    show(
      "projects-list",
      feed.value.projects.length > 0 ? projectTable(feed.value.projects) : empty("No project to show"),
      pager("All figures count GPUs.", after, feed.value.next_page_token, link),
    );
  }
  return { id: "projects", section: "#/projects", title: "Projects", main: feed, others: [], draw };
}
