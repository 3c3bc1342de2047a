/** Authorization, phase and error mapping that all request handlers share. */
package io.faro.server.request;
