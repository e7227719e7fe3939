/* Counts up in a register, reading each value back: libmodbus_station HOST PORT REGISTER. */

#include <modbus/modbus.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if (argc != 4) return EXIT_FAILURE;
    modbus_t *client = modbus_new_tcp(argv[1], atoi(argv[2]));
    int address = atoi(argv[3]);
    modbus_set_slave(client, 1);
    if (!getenv("LIBRARY_DEFAULTS")) modbus_set_response_timeout(client, 2, 0);

    bool connected = false;
    for (int value = 1; value <= UINT16_MAX; value++) {
        uint16_t read = 0;
        connected = (connected || modbus_connect(client) == 0) &&
                    modbus_write_register(client, address, value) == 1 &&
                    modbus_read_registers(client, address, 1, &read) == 1;
        if (!connected) modbus_close(client);
        printf("%s %d\n", !connected ? "failed" : read == value ? "ok" : "wrong", value);
        fflush(stdout);
        usleep(5000);
    }
    modbus_free(client);
}
