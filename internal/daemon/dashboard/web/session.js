// The key or token that the page calls with. It is kept by each tab, and handed to new tabs of the same address.

const tabs = new BroadcastChannel("session");

/** A controller serves the page over TLS and takes tokens. A gateway does not, and takes only its link's key. */
export const viaGateway = location.protocol === "http:";

/** Names the latest signing out. A tab that was showing another page then has heard no message, so each token is kept with this. */
const lastLeft = () => localStorage.getItem("left") ?? "";

export function token() {
  if ((sessionStorage.getItem("left") ?? "") !== lastLeft()) forget();
  return sessionStorage.getItem("token");
}

/** @type {(secret: string) => void} */
export const keep = (secret) => {
  sessionStorage.setItem("left", lastLeft());
  sessionStorage.setItem("token", secret);
};

export const forget = () => {
  for (const key of ["token", "left"]) sessionStorage.removeItem(key);
};

/** Signs out of every tab. */
export function leave() {
  localStorage.setItem("left", `${Date.now()} ${Math.random()}`);
  tabs.postMessage({ leave: true });
  forget();
  location.reload();
}

/** Answers the other tabs, and asks them once if this one is not signed in. @param {() => void} signedIn */
export function share(signedIn) {
  let asking = !token();
  tabs.addEventListener("message", ({ data }) => {
    if (data.ask && token()) tabs.postMessage({ token: token() });
    if (data.leave) {
      forget();
      location.reload();
    }
    if (data.token && asking && !token()) {
      asking = false;
      keep(data.token);
      signedIn();
    }
  });
  // A page that comes back from the browser's cache still shows what it last drew.
  addEventListener("pageshow", ({ persisted }) => persisted && !token() && location.reload());
  if (asking) tabs.postMessage({ ask: true });
}
