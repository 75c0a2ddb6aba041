// The tiles of the site's store of energy.

import { energy, percent, watts } from "./format.js";
import { meter, tile } from "./parts.js";

/** @type {(store: pb.StoreStatus) => {value: string, note: string}} */
function use({ use, take_w: take, give_w: give }) {
  if (use === "STORE_USE_ALLOWANCE") return { value: watts(take), note: `to take, and ${watts(give)} to give, with one unit spare` };
  if (use === "STORE_USE_STATISTICAL") return { value: "No guarantee", note: `it may take ${watts(take)} that feedback misses` };
  if (use === "STORE_USE_READ_ONLY") return { value: "Nothing", note: "it smooths by itself, and is only read" };
  return { value: "Nothing", note: "the site runs as if it had none" };
}

/** @type {(site: pb.GetSiteResponse, stale: number) => Element[]} */
export function storeTiles({ store }, stale) {
  if (!store) return [];
  const { value, note } = use(store);
  const counted = tile({
    title: "The store is counted on for",
    value,
    note: store.reason ? `${note}; ${store.reason}` : note,
    tone: store.use === "STORE_USE_NONE" ? "warn" : "",
    stale,
  });
  const r = store.reading;
  if (!r) return [counted];
  const flow = `${r.giving_w < 0 ? "taking" : "giving"} ${watts(Math.abs(r.giving_w))}`;
  const health = r.health === undefined ? "" : `; its health is ${percent(r.health)}`;
  return [
    counted,
    tile({
      title: "The store's charge",
      value: percent(r.charge),
      bar: meter(["draw", r.charge]),
      note: `${flow}; ${r.units} of ${store.units} units work`,
      tone: r.units < store.units ? "warn" : "",
      stale,
    }),
    tile({
      title: "The store's wear",
      value: `${(store.given_j / store.energy_j).toFixed(1)} cycles`,
      note: `under this leader, with an estimated ${energy(store.lost_j)} lost${health}`,
      stale,
    }),
  ];
}
