/** Whether this process still is the member that its server id names. */
package io.faro.server.membership;
