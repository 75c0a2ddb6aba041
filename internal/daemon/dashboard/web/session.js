// The key or token that the page calls with. It is kept by each tab, and handed to new tabs of the same address.

const tabs = new BroadcastChannel("session");

/** A controller serves the page over TLS and takes tokens. A gateway does not, and takes only its link's key. */
export const viaGateway = location.protocol === "http:";

export const token = () => sessionStorage.getItem("token");

/** @type {(secret: string) => void} */
export const keep = (secret) => sessionStorage.setItem("token", secret);

export const forget = () => sessionStorage.removeItem("token");

/** Signs out of every tab. */
export function leave() {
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
  if (asking) tabs.postMessage({ ask: true });
}
