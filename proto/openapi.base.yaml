openapi: 3.1.0
info:
  title: Cairn client API
  version: v1
  description: The unary methods of cairn.v1.CairnService as JSON over HTTP. See docs/reference/api.md.
