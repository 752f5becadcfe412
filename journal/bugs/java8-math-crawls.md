# `Math.pow` crawls on OpenJDK 8

Real JITs against 682950d found it. It is open, and [unreached-estimate-steps-again](unreached-estimate-steps-again.md) has the account.
