// Serves the package oidc-provider on a free port, and prints its issuer. Anybody can sign in, under any name.
// Each line of standard input lists, in JSON, the groups that every account is in from then on.

import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import Provider from "oidc-provider";

let groups = ["sre", "llm"];
const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;

// The package's own pages load fonts from the internet.
const page = (body) => `<!doctype html><title>Provider</title>${body}`;
const withButton = (id) => (ctx, form) => {
  ctx.body = page(`${form}<button id="approve" form="${id}">Continue</button>`);
};
const provider = new Provider(issuer, {
  clients: [
    {
      client_id: "splay",
      token_endpoint_auth_method: "none",
      redirect_uris: [],
      response_types: [],
      grant_types: ["urn:ietf:params:oauth:grant-type:device_code", "refresh_token"],
    },
  ],
  features: {
    devInteractions: { enabled: false },
    deviceFlow: {
      enabled: true,
      userCodeInputSource: withButton("op.deviceInputForm"),
      userCodeConfirmSource: withButton("op.deviceConfirmForm"),
      successSource: (ctx) => {
        ctx.body = page("<h1>Approved</h1>");
      },
    },
  },
  claims: { openid: ["sub"], email: ["email", "email_verified"], profile: ["groups"] },
  // A simulated site's date is not this machine's.
  ttl: { IdToken: 100 * 365 * 86400 },
  findAccount: (_, id) => ({ accountId: id, claims: () => ({ sub: id, email: `${id}@example.com`, email_verified: true, groups }) }),
});

async function interact(request, response) {
  if (request.method === "GET") {
    response.setHeader("Content-Type", "text/html");
    return response.end(page('<form method="post"><input id="name" name="name"></form>'));
  }
  const accountId = new URLSearchParams(await text(request)).get("name");
  const { params } = await provider.interactionDetails(request, response);
  const grant = new provider.Grant({ accountId, clientId: params.client_id });
  grant.addOIDCScope(params.scope);
  await provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
}

const serve = provider.callback();
server.on("request", (request, response) => (request.url.startsWith("/interaction/") ? interact : serve)(request, response));
console.log(issuer);
for await (const line of createInterface({ input: process.stdin })) groups = JSON.parse(line);
process.exit();
